package dev.freezeframe.artifact.transfer;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Passes each chunk to an observer after writing it. */
public final class ObservedOutputStream extends FilterOutputStream {
  /** Sees the bytes that have been written. */
  public interface Observer {
    void onWritten(byte[] buffer, int offset, int length) throws IOException;
  }

  private final Observer observer;

  public ObservedOutputStream(OutputStream output, Observer observer) {
    super(output);
    this.observer = observer;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] buffer, int offset, int length) throws IOException {
    out.write(buffer, offset, length);
    observer.onWritten(buffer, offset, length);
  }
}
