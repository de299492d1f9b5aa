package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EarlierOutputs;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Saves a bundle on the two workers that already have most of it, instead of on its producer. */
public final class EarlierHolders {
  /** Starts the upload to one holder. */
  public interface UploadFactory {
    BundleUpload startUpload(WorkerAddress holder) throws RpcException;
  }

  private EarlierHolders() {}

  /**
   * Returns nothing if more would be sent to the holders than to one new peer. Throws {@link
   * RpcException} if a holder fails.
   */
  static Optional<SavedBundle> trySaveBundle(
      Bundle bundle,
      Set<Digest> blobs,
      BlobStore store,
      EarlierOutputs earlier,
      UploadFactory uploadFactory)
      throws IOException, InterruptedException {
    long totalBytes = FetchBatch.sumSizes(blobs);
    long knownBytes =
        FetchBatch.sumSizes(
            earlier.getFilesList().stream().distinct().filter(blobs::contains).toList());
    if (earlier.getHoldersCount() == 0
        || totalBytes < earlier.getMinBytes()
        || (earlier.getFilesCount() > 0 && 2 * knownBytes < totalBytes)) {
      return Optional.empty();
    }
    List<BundleUpload> uploads = new ArrayList<>();
    try {
      for (WorkerAddress holder : earlier.getHoldersList()) {
        uploads.add(uploadFactory.startUpload(holder));
      }
      Map<BundleUpload, List<Digest>> missingBlobs = new ConcurrentHashMap<>();
      ParallelTasks.runUntilFailure(
          uploads, uploads.size(), upload -> missingBlobs.put(upload, upload.findMissing(blobs)));
      if (missingBlobs.values().stream().mapToLong(FetchBatch::sumSizes).sum() > totalBytes) {
        return Optional.empty();
      }
      for (Map.Entry<BundleUpload, List<Digest>> missing : missingBlobs.entrySet()) {
        missing.getKey().sendBlobs(missing.getValue(), store);
        missing.getKey().requestPin(bundle);
      }
      SavedBundle.Builder saved = SavedBundle.newBuilder().setBundle(bundle);
      for (BundleUpload upload : uploads) {
        saved.addHolders(upload.awaitReceipt());
      }
      return Optional.of(saved.build());
    } finally {
      uploads.forEach(BundleUpload::close);
    }
  }
}
