package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads and writes the memory of processes that this one may trace. Not thread-safe. */
public final class ProcessMemory {
  static final int PATH_MAX = 4096;

  /** Divides every page size, so an aligned block is readable either entirely or not at all. */
  private static final int BLOCK_BYTES = 4096;

  /** Holds most paths. */
  private static final int FIRST_READ_BYTES = 256;

  private static final ThreadLocal<ProcessMemory> INSTANCES =
      ThreadLocal.withInitial(ProcessMemory::new);

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment buffer = arena.allocate(PATH_MAX, Long.BYTES);
  private final byte[] text = new byte[PATH_MAX];

  /** The local and the remote {@code struct iovec}. */
  private final MemorySegment vectors = arena.allocate(JAVA_LONG, 4);

  /** Returns an instance that only the calling thread may use. */
  public static ProcessMemory getThreadInstance() {
    return INSTANCES.get();
  }

  /** Returns at most {@link #PATH_MAX} bytes of a string. Invalid UTF-8 becomes U+FFFD. */
  public String readString(int threadId, long address) throws ErrnoException {
    int length = 0;
    while (length < PATH_MAX) {
      int blockBytes = BLOCK_BYTES - (int) ((address + length) & (BLOCK_BYTES - 1));
      int byteCount = Math.min(blockBytes, length == 0 ? FIRST_READ_BYTES : PATH_MAX - length);
      transferBytes(SystemCall.PROCESS_VM_READV, threadId, address, length, byteCount);
      MemorySegment.copy(buffer, JAVA_BYTE, length, text, length, byteCount);
      for (int end = length + byteCount; length < end; length++) {
        if (text[length] == 0) {
          return length == 0 ? "" : new String(text, 0, length, UTF_8);
        }
      }
    }
    return new String(text, UTF_8);
  }

  /** Returns {@code byteCount} bytes, which must not exceed {@link #PATH_MAX}. */
  public ByteBuffer readBytes(int threadId, long address, int byteCount) throws ErrnoException {
    transferBytes(SystemCall.PROCESS_VM_READV, threadId, address, 0, byteCount);
    return ByteBuffer.wrap(buffer.asSlice(0, byteCount).toArray(JAVA_BYTE))
        .order(ByteOrder.nativeOrder());
  }

  public void writeLong(int threadId, long address, long value) throws ErrnoException {
    buffer.set(JAVA_LONG, 0, value);
    transferBytes(SystemCall.PROCESS_VM_WRITEV, threadId, address, 0, Long.BYTES);
  }

  public long[] readLongs(int threadId, long address, int count) throws ErrnoException {
    transferBytes(SystemCall.PROCESS_VM_READV, threadId, address, 0, count * Long.BYTES);
    long[] values = new long[count];
    MemorySegment.copy(buffer, JAVA_LONG, 0, values, 0, count);
    return values;
  }

  /** Writes at most {@link #PATH_MAX} bytes. */
  public void writeLongs(int threadId, long address, long... values) throws ErrnoException {
    MemorySegment.copy(values, 0, buffer, JAVA_LONG, 0, values.length);
    transferBytes(SystemCall.PROCESS_VM_WRITEV, threadId, address, 0, values.length * Long.BYTES);
  }

  /** {@code offset} applies to both {@code address} and the buffer. */
  private void transferBytes(SystemCall call, int threadId, long address, int offset, int byteCount)
      throws ErrnoException {
    vectors.setAtIndex(JAVA_LONG, 0, buffer.address() + offset);
    vectors.setAtIndex(JAVA_LONG, 1, byteCount);
    vectors.setAtIndex(JAVA_LONG, 2, address + offset);
    vectors.setAtIndex(JAVA_LONG, 3, byteCount);
    long local = vectors.address();
    if (call.checkResult(call.tryInvokeFast(threadId, local, 1, local + 2 * Long.BYTES, 1))
        < byteCount) {
      throw new ErrnoException(call.name(), ErrnoException.EIO);
    }
  }

  /** Returns false if the two processes are known not to share memory, as they do after a vfork. */
  public static boolean mayBeShared(int firstPid, int secondPid) {
    int kcmpVm = 1;
    return SystemCall.KCMP.tryInvokeFast(firstPid, secondPid, kcmpVm, 0, 0) <= 0;
  }
}
