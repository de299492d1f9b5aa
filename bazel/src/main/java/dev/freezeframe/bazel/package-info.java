/**
 * A gateway that serves the Remote Execution API, and is itself a client of the HTTP API. It
 * outlives a failover, so its clients see a delay instead of an error. An invocation is an open run
 * whose committed results are final. One action takes these steps:
 *
 * <ol>
 *   <li>{@code GetActionResult} searches the leader's {@code RemoteResultIndex} of the retained
 *       runs. A hit is pinned for the run, and appended as a finished task.
 *   <li>The client uploads what the cluster lacks to the {@code BlobSpool}. It uploads an evicted
 *       blob again.
 *   <li>{@code InputUploader} pins the action's input tree on two workers, which fetch earlier
 *       outputs directly from their holders. The tree becomes the sources of a task.
 *   <li>One long poll per {@code Invocation} returns the results. Blobs of 1 MiB or more come back
 *       through followers.
 * </ol>
 */
package dev.freezeframe.bazel;
