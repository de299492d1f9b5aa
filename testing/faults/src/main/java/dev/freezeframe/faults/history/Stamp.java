package dev.freezeframe.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Identifies one execution of the task program, which writes it into each message and artifact.
 *
 * @param nonce random, so no two executions have the same output
 */
public record Stamp(Attempt attempt, long nonce) {
  private static final long GENERATOR_MULTIPLIER = 6364136223846793005L;
  private static final int DIGEST_LENGTH = 12;

  /** Parses {@code TASK.ATTEMPT.NONCE}. */
  public static Stamp parse(String text) {
    String[] fields = text.split("\\.", -1);
    if (fields.length != 3) {
      throw new IllegalArgumentException("expected TASK.ATTEMPT.NONCE, got \"" + text + "\"");
    }
    return new Stamp(
        new Attempt(fields[0], Integer.parseInt(fields[1])), Long.parseLong(fields[2]));
  }

  /** Returns this stamp as a receiver records it. The messages of some tasks have no nonce. */
  public Stamp toReceivedStamp() {
    return TaskSpec.isRepeatable(attempt.task()) ? new Stamp(attempt, 0) : this;
  }

  /** Returns this stamp as it appears in payloads. */
  public Stamp toPayloadStamp() {
    return TaskSpec.isRepeatable(attempt.task())
        ? new Stamp(new Attempt(attempt.task(), 0), 0)
        : this;
  }

  public String computeArtifactDigest(int outputBytes) {
    return computeDigest(generateArtifact(outputBytes));
  }

  /** Returns the content of the artifact that this execution writes. */
  public byte[] generateArtifact(int outputBytes) {
    byte[] header = (this + " " + outputBytes + "\n").getBytes(UTF_8);
    byte[] content = Arrays.copyOf(header, header.length + outputBytes);
    long state = nonce;
    for (int index = header.length; index < content.length; index++) {
      state = state * GENERATOR_MULTIPLIER + 1;
      content[index] = (byte) (state >>> 56);
    }
    return content;
  }

  public static String computeDigest(byte[] content) {
    try {
      return shortenDigest(
          HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  /** Digests do not compress, so a history keeps only a prefix of each. */
  public static String shortenDigest(String sha256) {
    return sha256.substring(0, DIGEST_LENGTH);
  }

  @Override
  public String toString() {
    return attempt.task() + "." + attempt.number() + "." + nonce;
  }
}
