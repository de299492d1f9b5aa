package dev.freezeframe.transport.netty;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.security.InvalidKeyException;
import java.security.InvalidParameterException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.SignatureSpi;
import java.security.interfaces.ECPublicKey;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Verifies ECDSA signatures with the system's OpenSSL. Without the optimizing compiler, the JDK's
 * arithmetic costs twice as much as the rest of a TLS handshake. The JDK still validates
 * certificates and creates signatures.
 */
@SuppressWarnings("restricted")
final class LibcryptoEcdsaVerifier extends SignatureSpi {
  static final String ALGORITHM = "SHA256withECDSA";

  /** Other threads can still be verifying while the process exits. */
  private static final long OPENSSL_INIT_NO_ATEXIT = 0x80000;

  private static final int ARGUMENT_COUNT = 6;

  /** A function with fewer integer or pointer parameters ignores the surplus arguments. */
  private static final MethodHandle DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG,
                  Collections.nCopies(ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new)));

  private final SymbolLookup symbols;
  private final MessageDigest hash = MessageDigest.getInstance("SHA-256");
  private byte[] encodedKey = {};

  private LibcryptoEcdsaVerifier(SymbolLookup symbols) throws NoSuchAlgorithmException {
    this.symbols = symbols;
  }

  /** Returns a provider that calls into {@code library}, a path or a library name. */
  static Provider loadProvider(String library) {
    SymbolLookup symbols = SymbolLookup.libraryLookup(library, Arena.global());
    callFunction(symbols, "OPENSSL_init_crypto", OPENSSL_INIT_NO_ATEXIT);
    return new Provider("Libcrypto", "1", "ECDSA verification by OpenSSL") {
      private static final long serialVersionUID = 1;

      {
        putService(
            new Service(
                this,
                "Signature",
                ALGORITHM,
                LibcryptoEcdsaVerifier.class.getName(),
                List.of(),
                Map.of()) {
              @Override
              public Object newInstance(Object parameter) throws NoSuchAlgorithmException {
                return new LibcryptoEcdsaVerifier(symbols);
              }
            });
      }
    };
  }

  @Override
  protected void engineInitVerify(PublicKey key) throws InvalidKeyException {
    if (!(key instanceof ECPublicKey)) {
      throw new InvalidKeyException("expected an EC key, got " + key.getAlgorithm());
    }
    encodedKey = key.getEncoded();
    hash.reset();
  }

  @Override
  protected void engineUpdate(byte input) {
    hash.update(input);
  }

  @Override
  protected void engineUpdate(byte[] input, int offset, int length) {
    hash.update(input, offset, length);
  }

  @Override
  protected boolean engineVerify(byte[] signature) throws SignatureException {
    byte[] digest = hash.digest();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment keyCursor =
          arena.allocateFrom(JAVA_LONG, arena.allocateFrom(JAVA_BYTE, encodedKey).address());
      long key = callFunction(symbols, "d2i_EC_PUBKEY", 0, keyCursor.address(), encodedKey.length);
      if (key == 0) {
        throw new SignatureException("libcrypto cannot decode the public key");
      }
      try {
        long result =
            callFunction(
                symbols,
                "ECDSA_verify",
                0,
                arena.allocateFrom(JAVA_BYTE, digest).address(),
                digest.length,
                arena.allocateFrom(JAVA_BYTE, signature).address(),
                signature.length,
                key);
        // The function returns an int: 1 if valid, 0 if invalid, and -1 if malformed.
        return (int) result == 1;
      } finally {
        callFunction(symbols, "EC_KEY_free", key);
      }
    }
  }

  /** Makes the JDK select the next provider. */
  @Override
  protected void engineInitSign(PrivateKey key) throws InvalidKeyException {
    throw new InvalidKeyException("this provider only verifies signatures");
  }

  @Override
  protected byte[] engineSign() throws SignatureException {
    throw new SignatureException("this provider only verifies signatures");
  }

  @Override
  @Deprecated
  protected void engineSetParameter(String name, Object value) {
    throw new InvalidParameterException("unknown parameter " + name);
  }

  @Override
  @Deprecated
  protected Object engineGetParameter(String name) {
    throw new InvalidParameterException("unknown parameter " + name);
  }

  private static long callFunction(SymbolLookup symbols, String name, long... arguments) {
    MemorySegment function = symbols.findOrThrow(name);
    long[] padded = Arrays.copyOf(arguments, ARGUMENT_COUNT);
    try {
      return (long)
          DOWNCALL.invokeExact(
              function, padded[0], padded[1], padded[2], padded[3], padded[4], padded[5]);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name + " of libcrypto", e);
    }
  }
}
