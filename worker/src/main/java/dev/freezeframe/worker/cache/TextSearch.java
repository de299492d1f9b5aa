package dev.freezeframe.worker.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Searches files for one text with Horspool's algorithm. {@code String.indexOf} is vectorized only
 * by the optimizing compiler, which a worker does not use. Immutable.
 */
final class TextSearch {
  private static final int CHUNK_BYTES = 32 << 10;

  private final byte[] text;
  private final int[] shifts = new int[256];

  TextSearch(String text) {
    this.text = text.getBytes(UTF_8);
    Arrays.fill(shifts, this.text.length);
    for (int index = 0; index < this.text.length - 1; index++) {
      shifts[Byte.toUnsignedInt(this.text[index])] = this.text.length - 1 - index;
    }
  }

  boolean findText(InputStream input) throws IOException {
    byte[] buffer = new byte[CHUNK_BYTES + text.length];
    int keptBytes = 0;
    while (true) {
      int length = keptBytes + input.readNBytes(buffer, keptBytes, buffer.length - keptBytes);
      int end = text.length;
      for (; end <= length; end += shifts[Byte.toUnsignedInt(buffer[end - 1])]) {
        if (buffer[end - 1] == text[text.length - 1]
            && Arrays.equals(buffer, end - text.length, end, text, 0, text.length)) {
          return true;
        }
      }
      if (length < buffer.length) {
        return false;
      }
      keptBytes = length - (end - text.length);
      System.arraycopy(buffer, length - keptBytes, buffer, 0, keptBytes);
    }
  }
}
