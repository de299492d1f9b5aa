package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collections;

/**
 * Calls C library functions whose parameters are all integers or pointers.
 *
 * <p>On x86-64 and AArch64 such a function ignores surplus arguments, so one method handle serves
 * them all. Each further handle shape would generate classes at start-up and warm up separately.
 */
final class Libc {
  private static final int ARGUMENT_COUNT = 9;
  private static final Linker LINKER = Linker.nativeLinker();
  private static final MethodHandle DOWNCALL =
      LINKER.downcallHandle(
          FunctionDescriptor.of(
              JAVA_LONG,
              Collections.nCopies(ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new)),
          Linker.Option.captureCallState("errno"),
          Linker.Option.firstVariadicArg(1));
  private static final ThreadLocal<MemorySegment> CALL_STATE =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

  /** Costs a quarter of {@link #DOWNCALL}, since it has no segment to check or to keep alive. */
  private static final MethodHandle SYSTEM_CALL =
      LINKER.downcallHandle(
          findFunction("syscall"),
          FunctionDescriptor.of(
              JAVA_LONG, Collections.nCopies(7, JAVA_LONG).toArray(MemoryLayout[]::new)),
          Linker.Option.firstVariadicArg(1));

  private static final MemorySegment MALLOC = findFunction("malloc");
  private static final MemorySegment FREE = findFunction("free");

  /** As cheap as {@link #SYSTEM_CALL}. The start of a sandbox calls it some hundred times. */
  private static final MethodHandle MAKECONTEXT =
      LINKER.downcallHandle(
          findFunction("makecontext"),
          FunctionDescriptor.ofVoid(
              Collections.nCopies(ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new)),
          Linker.Option.firstVariadicArg(3));

  private Libc() {}

  static MemorySegment findFunction(String name) {
    return LINKER
        .defaultLookup()
        .find(name)
        .orElseThrow(
            () ->
                new UnsupportedOperationException(
                    "the C library lacks "
                        + name
                        + "; a worker needs Linux with glibc 2.34 or later"));
  }

  static long callFunction(MemorySegment function, long... arguments) {
    long[] padded = Arrays.copyOf(arguments, ARGUMENT_COUNT);
    try {
      return (long)
          DOWNCALL.invokeExact(
              function,
              CALL_STATE.get(),
              padded[0],
              padded[1],
              padded[2],
              padded[3],
              padded[4],
              padded[5],
              padded[6],
              padded[7],
              padded[8]);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a downcall threw a checked exception", e);
    }
  }

  /** Calls {@code syscall}, which returns -1 after a failure, and discards {@code errno}. */
  static long invokeSystemCall(
      long number, long first, long second, long third, long fourth, long fifth) {
    try {
      return (long) SYSTEM_CALL.invokeExact(number, first, second, third, fourth, fifth, 0L);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a downcall threw a checked exception", e);
    }
  }

  /** Calls {@code makecontext}. glibc passes the {@code arguments} with 64 bits. */
  static void makeContext(long contextAddress, MemorySegment function, long[] arguments) {
    long[] padded = Arrays.copyOf(arguments, ARGUMENT_COUNT - 3);
    try {
      MAKECONTEXT.invokeExact(
          contextAddress,
          function.address(),
          (long) arguments.length,
          padded[0],
          padded[1],
          padded[2],
          padded[3],
          padded[4],
          padded[5]);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a downcall threw a checked exception", e);
    }
  }

  /**
   * Returns memory that is aligned to 16 bytes and that {@code arena} frees, but does not clear.
   */
  static MemorySegment allocateUninitialized(Arena arena, long sizeBytes) throws ErrnoException {
    long address = callFunction(MALLOC, sizeBytes);
    if (address == 0) {
      throw new ErrnoException("cannot allocate " + sizeBytes + " bytes", getErrno());
    }
    return MemorySegment.ofAddress(address)
        .reinterpret(sizeBytes, arena, _ -> callFunction(FREE, address));
  }

  /** Returns the {@code errno} that this thread's last call left. */
  static int getErrno() {
    return CALL_STATE.get().get(JAVA_INT, 0);
  }

  static String describeErrno(int errno) {
    long address = callFunction(findFunction("strerror"), errno);
    return MemorySegment.ofAddress(address).reinterpret(Integer.MAX_VALUE).getString(0);
  }
}
