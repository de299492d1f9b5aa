package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.List;

/** A file or directory tree, and the workers that hold all of its blobs. */
public record RemoteTree(FileEntry entry, List<WorkerAddress> holders) {}
