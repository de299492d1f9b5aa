package dev.freezeframe.api.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** Generates and hashes user tokens. */
public final class Tokens {
  private static final int SECRET_BYTES = 32;

  private Tokens() {}

  /** Returns a new token, with a prefix by which secret scanners can recognize it. */
  public static String generateToken() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return "fft_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
  }

  /** Returns the SHA-256 of {@code token} in lowercase hexadecimal. */
  public static String hashToken(String token) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
