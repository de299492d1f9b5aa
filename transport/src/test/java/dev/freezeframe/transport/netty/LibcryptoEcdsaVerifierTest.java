package dev.freezeframe.transport.netty;

import static dev.freezeframe.transport.netty.LibcryptoEcdsaVerifier.ALGORITHM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class LibcryptoEcdsaVerifierTest {
  private static final Provider PROVIDER = LibcryptoEcdsaVerifier.loadProvider("libcrypto.so.3");

  private final byte[] message = "certificate".getBytes(UTF_8);
  private final KeyPair keys;
  private final byte[] signature;

  LibcryptoEcdsaVerifierTest() throws GeneralSecurityException {
    keys = generateKeys();
    Signature signer = Signature.getInstance(ALGORITHM, "SunEC");
    signer.initSign(keys.getPrivate());
    signer.update(message);
    signature = signer.sign();
  }

  @Test
  void acceptsSignatureOfTheJdk() throws Exception {
    assertThat(verifySignature(keys.getPublic(), message, signature)).isTrue();
  }

  @Test
  void rejectsOtherKeyOrMessage() throws Exception {
    assertThat(verifySignature(generateKeys().getPublic(), message, signature)).isFalse();
    assertThat(verifySignature(keys.getPublic(), "other".getBytes(UTF_8), signature)).isFalse();
  }

  @Test
  void rejectsChangedOrTruncatedSignature() throws Exception {
    for (int index = 0; index < signature.length; index++) {
      byte[] changed = signature.clone();
      changed[index] ^= 1;
      assertThat(verifySignature(keys.getPublic(), message, changed)).isFalse();
      assertThat(verifySignature(keys.getPublic(), message, Arrays.copyOf(signature, index)))
          .isFalse();
    }
  }

  @Test
  void rejectsSignatureOfTwoZeros() throws Exception {
    byte[] zeros = {0x30, 6, 2, 1, 0, 2, 1, 0};
    assertThat(verifySignature(keys.getPublic(), message, zeros)).isFalse();
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static boolean verifySignature(PublicKey key, byte[] message, byte[] signature)
      throws GeneralSecurityException {
    Signature verifier = Signature.getInstance(ALGORITHM, PROVIDER);
    verifier.initVerify(key);
    verifier.update(message);
    return verifier.verify(signature);
  }
}
