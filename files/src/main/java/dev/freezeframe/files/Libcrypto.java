package dev.freezeframe.files;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** Calls into the system's OpenSSL, whose functions return 1 on success. */
final class Libcrypto {
  /** A critical call delays garbage collection, so each one is kept near 100 microseconds. */
  private static final int MAX_CALL_BYTES = 128 << 10;

  interface NativeCall {
    int invoke() throws Throwable;
  }

  interface SliceCall {
    int invoke(MemorySegment slice) throws Throwable;
  }

  private final SymbolLookup symbols;

  /**
   * Loads {@code library}, a path or a library name.
   *
   * @throws IllegalArgumentException if it cannot be loaded
   */
  @SuppressWarnings("restricted")
  Libcrypto(String library) {
    symbols = SymbolLookup.libraryLookup(library, Arena.global());
  }

  /** The launcher sets the property when it disables the optimizing compiler. */
  static Optional<String> findConfiguredLibrary() {
    return Optional.ofNullable(System.getProperty("freezeframe.libcrypto"));
  }

  @SuppressWarnings("restricted")
  MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
    return Linker.nativeLinker().downcallHandle(symbols.findOrThrow(name), descriptor, options);
  }

  /** Passes successive slices of {@code bytes} to a critical function. */
  static void callWithSlices(MemorySegment bytes, SliceCall call) {
    long length = bytes.byteSize();
    for (long position = 0; position < length; position += MAX_CALL_BYTES) {
      MemorySegment slice = bytes.asSlice(position, Math.min(MAX_CALL_BYTES, length - position));
      callChecked(() -> call.invoke(slice));
    }
  }

  static void callChecked(NativeCall call) {
    int result;
    try {
      result = call.invoke();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call libcrypto", e);
    }
    if (result != 1) {
      throw new IllegalStateException("a function of libcrypto returned " + result);
    }
  }
}
