package dev.freezeframe.api.storage;

import java.util.Base64;

/**
 * A range of one attempt's output. Offsets are in bytes.
 *
 * @param sizeBytes the size of the whole log so far
 * @param complete whether the attempt has ended and this page reaches the end of its log
 */
public record LogPage(
    int attempt,
    long offset,
    long nextOffset,
    long sizeBytes,
    boolean complete,
    String dataBase64) {
  public byte[] decodeData() {
    return Base64.getDecoder().decode(dataBase64);
  }
}
