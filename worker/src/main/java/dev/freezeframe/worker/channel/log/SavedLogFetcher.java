package dev.freezeframe.worker.channel.log;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Provides the channel logs of finished senders, which are blobs. */
@FunctionalInterface
public interface SavedLogFetcher {
  /**
   * Opens the blob {@code log} in the bundle of {@code sender}, fetching it first if necessary. It
   * is called for every read, and again after a failure.
   *
   * @param holders a hint, since repair may have moved the bundle
   */
  InputStream openLog(AttemptId sender, Digest log, List<WorkerAddress> holders)
      throws IOException, InterruptedException;
}
