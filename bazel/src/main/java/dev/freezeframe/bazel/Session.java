package dev.freezeframe.bazel;

import dev.freezeframe.client.FreezeframeClient;

/** What the calls with one token share. */
record Session(
    BlobSpool spool, InputUploader uploader, BlobReader reader, Invocations invocations) {
  /** Keeps an invocation open until it is closed. */
  record Lease(Invocation invocation, Runnable onClosed) implements AutoCloseable {
    @Override
    public void close() {
      onClosed.run();
    }
  }

  /** Finds or opens the invocation that a client names. */
  interface Invocations {
    Lease leaseInvocation(String invocationId);
  }

  /** Sessions with equal {@code placementKey}s upload to the same workers. */
  static Session create(
      FreezeframeClient client, BlobSpool spool, String placementKey, Invocations invocations) {
    InputUploader uploader =
        new InputUploader(new InputStore.Remote(client.getConnection()), spool, placementKey);
    return new Session(
        spool, uploader, new BlobReader(client.getConnection(), spool, uploader), invocations);
  }
}
