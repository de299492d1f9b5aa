package dev.freezeframe.files;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Function;

/**
 * The tag of OpenSSL's ChaCha20-Poly1305 (RFC 8439) for associated data alone, with a nonce of
 * zeros. A key must be random and is used for one content. The garbage collector frees the native
 * context. Not thread-safe.
 */
final class LibcryptoMac {
  static final int KEY_BYTES = 32;
  static final int NONCE_BYTES = 12;
  static final int TAG_BYTES = 16;

  private static final int EVP_CTRL_AEAD_GET_TAG = 0x10;

  private record Functions(
      MemorySegment cipher,
      MethodHandle createContext,
      MethodHandle freeContext,
      MethodHandle init,
      MethodHandle update,
      MethodHandle finish,
      MethodHandle control) {}

  private final Functions functions;
  private final MemorySegment context;

  /** Receives the byte counts that the functions return. */
  private final MemorySegment outputLength = MemorySegment.ofArray(new int[1]);

  private LibcryptoMac(Functions functions, byte[] key) {
    this.functions = functions;
    this.context = createContext(functions);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment nativeKey = arena.allocateFrom(JAVA_BYTE, key);
      MemorySegment nonce = arena.allocate(NONCE_BYTES);
      Libcrypto.callChecked(
          () ->
              (int)
                  functions
                      .init()
                      .invokeExact(context, functions.cipher(), NULL, nativeKey, nonce));
    }
  }

  /** Returns nothing if {@code library} is absent, or lacks the cipher as it does in FIPS mode. */
  static Optional<Function<byte[], LibcryptoMac>> loadFactory(String library) {
    Libcrypto libcrypto;
    try {
      libcrypto = new Libcrypto(library);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
    MemorySegment cipher;
    try (Arena arena = Arena.ofConfined()) {
      cipher =
          (MemorySegment)
              libcrypto
                  .linkFunction(
                      "EVP_CIPHER_fetch", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS))
                  .invokeExact(NULL, arena.allocateFrom("ChaCha20-Poly1305"), NULL);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call EVP_CIPHER_fetch of " + library, e);
    }
    if (cipher.equals(NULL)) {
      return Optional.empty();
    }
    Linker.Option critical = Linker.Option.critical(true);
    var functions =
        new Functions(
            cipher,
            libcrypto.linkFunction("EVP_CIPHER_CTX_new", FunctionDescriptor.of(ADDRESS)),
            libcrypto.linkFunction("EVP_CIPHER_CTX_free", FunctionDescriptor.ofVoid(ADDRESS)),
            libcrypto.linkFunction(
                "EVP_EncryptInit_ex",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS)),
            libcrypto.linkFunction(
                "EVP_EncryptUpdate",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS, JAVA_INT),
                critical),
            libcrypto.linkFunction(
                "EVP_EncryptFinal_ex",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS),
                critical),
            libcrypto.linkFunction(
                "EVP_CIPHER_CTX_ctrl",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS),
                critical));
    return Optional.of(key -> new LibcryptoMac(functions, key));
  }

  /** Adds the remaining bytes of {@code chunk}, and does not change its position. */
  void addChunk(ByteBuffer chunk) {
    // Without an output buffer, the input is associated data.
    Libcrypto.callWithSlices(
        MemorySegment.ofBuffer(chunk),
        slice ->
            (int)
                functions
                    .update()
                    .invokeExact(context, NULL, outputLength, slice, (int) slice.byteSize()));
  }

  /** Must be the last call. */
  byte[] computeTag() {
    byte[] tag = new byte[TAG_BYTES];
    MemorySegment output = MemorySegment.ofArray(tag);
    Libcrypto.callChecked(
        () -> (int) functions.finish().invokeExact(context, output, outputLength));
    Libcrypto.callChecked(
        () ->
            (int)
                functions.control().invokeExact(context, EVP_CTRL_AEAD_GET_TAG, TAG_BYTES, output));
    return tag;
  }

  @SuppressWarnings("restricted")
  private static MemorySegment createContext(Functions functions) {
    MemorySegment context;
    try {
      context = (MemorySegment) functions.createContext().invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call EVP_CIPHER_CTX_new", e);
    }
    if (context.equals(NULL)) {
      throw new OutOfMemoryError("EVP_CIPHER_CTX_new returned NULL");
    }
    return context.reinterpret(
        Arena.ofAuto(),
        unreachable ->
            Libcrypto.callChecked(
                () -> {
                  functions.freeContext().invokeExact(unreachable);
                  return 1;
                }));
  }
}
