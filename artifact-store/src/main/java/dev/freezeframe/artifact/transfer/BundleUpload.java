package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import java.io.IOException;
import java.io.OutputStream;

/** Sends blobs to one worker and then has it pin their bundle. */
public final class BundleUpload implements AutoCloseable {
  private final PeerStream stream;

  BundleUpload(PeerStream stream) {
    this.stream = stream;
  }

  /**
   * Returns the stream to which blobs are written with {@link
   * dev.freezeframe.protocol.files.BlobFrames}.
   */
  public OutputStream getOutput() {
    return stream.getOutput();
  }

  /** Returns without waiting, so that several workers can sync at the same time. */
  public void requestPin(Bundle bundle) throws IOException {
    PutFrame.newBuilder().setPin(bundle).build().writeDelimitedTo(getOutput());
    getOutput().flush();
  }

  /** Waits until the bundle is durable on the worker. */
  public Incarnation awaitReceipt() throws IOException {
    return stream.readMessage(Incarnation.parser());
  }

  @Override
  public void close() {
    stream.close();
  }
}
