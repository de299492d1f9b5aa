package dev.freezeframe.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.function.Supplier;

/**
 * SHA-256 from the system's OpenSSL, for a JVM that runs without the optimizing compiler. The JDK's
 * implementation uses the CPU's SHA instructions only through that compiler's intrinsics.
 */
final class LibcryptoSha256 extends MessageDigest {
  private static final int DIGEST_BYTES = 32;

  /** {@code sizeof(SHA256_CTX)}, which is part of the ABI of libcrypto.so.3. */
  private static final int CONTEXT_BYTES = 112;

  /** Unlike the EVP functions, these accept a context on the Java heap, which needs no freeing. */
  private record Functions(MethodHandle init, MethodHandle update, MethodHandle finish) {}

  private final Functions functions;
  private final MemorySegment context = MemorySegment.ofArray(new long[CONTEXT_BYTES / Long.BYTES]);

  private LibcryptoSha256(Functions functions) {
    super("SHA-256");
    this.functions = functions;
    engineReset();
  }

  /**
   * Returns a factory of hashes that call into {@code library}, a path or a library name.
   *
   * @throws RuntimeException if the library cannot be loaded or lacks a function
   */
  static Supplier<MessageDigest> loadFactory(String library) {
    var libcrypto = new Libcrypto(library);
    Functions functions =
        new Functions(
            linkFunction(libcrypto, "SHA256_Init", ADDRESS),
            linkFunction(libcrypto, "SHA256_Update", ADDRESS, ADDRESS, JAVA_LONG),
            linkFunction(libcrypto, "SHA256_Final", ADDRESS, ADDRESS));
    return () -> new LibcryptoSha256(functions);
  }

  @Override
  protected int engineGetDigestLength() {
    return DIGEST_BYTES;
  }

  @Override
  protected void engineReset() {
    Libcrypto.callChecked(() -> (int) functions.init().invokeExact(context));
  }

  @Override
  protected void engineUpdate(byte input) {
    engineUpdate(new byte[] {input}, 0, 1);
  }

  @Override
  protected void engineUpdate(byte[] input, int offset, int length) {
    hashSegment(MemorySegment.ofArray(input).asSlice(offset, length));
  }

  @Override
  protected void engineUpdate(ByteBuffer input) {
    if (input.isDirect()) {
      hashSegment(MemorySegment.ofBuffer(input));
      input.position(input.limit());
    } else {
      super.engineUpdate(input);
    }
  }

  private void hashSegment(MemorySegment bytes) {
    Libcrypto.callWithSlices(
        bytes, slice -> (int) functions.update().invokeExact(context, slice, slice.byteSize()));
  }

  @Override
  protected byte[] engineDigest() {
    byte[] digest = new byte[DIGEST_BYTES];
    Libcrypto.callChecked(
        () -> (int) functions.finish().invokeExact(MemorySegment.ofArray(digest), context));
    engineReset();
    return digest;
  }

  private static MethodHandle linkFunction(
      Libcrypto libcrypto, String name, MemoryLayout... parameters) {
    return libcrypto.linkFunction(
        name, FunctionDescriptor.of(JAVA_INT, parameters), Linker.Option.critical(true));
  }
}
