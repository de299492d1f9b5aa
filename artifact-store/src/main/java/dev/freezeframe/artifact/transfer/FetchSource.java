package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.WorkerAddress;

/**
 * A worker to ask for a blob.
 *
 * @param isHolder false for an earlier consumer, which has the blob only in its cache, if at all
 */
record FetchSource(WorkerAddress worker, boolean isHolder) {}
