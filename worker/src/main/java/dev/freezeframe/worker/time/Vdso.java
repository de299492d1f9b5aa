package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.SeizedThread;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * The vDSO of one process. A patch gives the process private copies of its pages, with the {@link
 * ClockStub} and the clock offset. A child inherits them, and an exec discards them.
 */
final class Vdso {
  private static final long AT_SYSINFO_EHDR = 33;
  private static final int MAX_VECTOR_BYTES = 1024;

  /** The addresses at which the stub's page is tried are this far apart, and within a jump. */
  private static final long PAGE_SEARCH_STEP_BYTES = 16L << 20;

  private static final int PAGE_SEARCH_STEP_COUNT = 100;

  private final VdsoImage image;
  private final long address;
  private OptionalLong stubAddress;

  private Vdso(VdsoImage image, long address, OptionalLong stubAddress) {
    this.image = image;
    this.address = address;
    this.stubAddress = stubAddress;
  }

  /** Fails unless the process has {@code image} at the address in its auxiliary vector. */
  static Vdso locateVdso(VdsoImage image, int threadId) throws IOException {
    long address = readAddress(threadId);
    int entry = image.getClockEntryPosition();
    long word;
    try {
      word = TaskAccess.getMemory().readLongs(threadId, address + entry, 1)[0];
    } catch (ErrnoException e) {
      throw new IOException("it has unmapped its vDSO", e);
    }
    if (word == image.getWord(entry)) {
      return new Vdso(image, address, OptionalLong.empty());
    }
    long target = VdsoImage.decodeJump(entry, word);
    if (word != image.createJumpWord(entry, target)) {
      throw new IOException("it has changed its vDSO");
    }
    return new Vdso(
        image, address, OptionalLong.of(address + target - ClockStub.CLOCK_GETTIME_POSITION));
  }

  static long readAddress(int threadId) throws IOException {
    try (var file =
        Descriptor.openFile(Path.of("/proc/" + threadId + "/auxv"), Descriptor.Access.READ)) {
      LongBuffer vector =
          ByteBuffer.wrap(file.readAt(0, MAX_VECTOR_BYTES))
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
      for (int index = 0; index + 1 < vector.limit(); index += 2) {
        if (vector.get(index) == AT_SYSINFO_EHDR) {
          return vector.get(index + 1);
        }
      }
    }
    throw new IOException("it has no 64-bit vDSO");
  }

  boolean isPatched() {
    return stubAddress.isPresent();
  }

  /** Returns whether the process of {@code threadId} has this patched vDSO. */
  boolean isPatchedIn(int threadId) {
    int entry = image.getClockEntryPosition();
    try {
      long target = getStubAddress() - address + ClockStub.CLOCK_GETTIME_POSITION;
      return TaskAccess.getMemory().readLongs(threadId, address + entry, 1)[0]
          == image.createJumpWord(entry, target);
    } catch (IOException _) {
      return false;
    }
  }

  boolean containsAddress(long codeAddress) {
    return codeAddress >= address && codeAddress < address + image.getByteCount();
  }

  long getCallAddress() {
    return address + image.getCallPosition();
  }

  long getSlotAddress(int slotIndex) throws IOException {
    return getStubAddress() + ClockStub.CODE_BYTES + (long) slotIndex * ClockStub.SLOT_BYTES;
  }

  /** No thread of the process may run, or be inside the vDSO. */
  void applyPatch(SeizedThread thread) throws IOException {
    long position =
        image.findStubPosition().isPresent()
            ? image.findStubPosition().getAsInt()
            : mapStubPage(thread) - address;
    thread.writeWords(address + position, image.createStubWords(position));
    for (VdsoImage.Redirection redirection : image.getRedirections()) {
      int entry = redirection.entryPosition();
      thread.writeWords(
          address + entry, image.createJumpWord(entry, position + redirection.stubPosition()));
    }
    stubAddress = OptionalLong.of(address + position);
  }

  void writeClock(SeizedThread thread, VirtualClock clock) throws IOException {
    writeClock(thread::writeWords, clock);
  }

  /** Needs the permission to trace the process {@code pid}, but not to be its tracer. */
  void writeClock(int pid, VirtualClock clock) throws IOException {
    try (var memory =
        Descriptor.openFile(Path.of("/proc/" + pid + "/mem"), Descriptor.Access.WRITE)) {
      writeClock(
          (target, words) -> {
            var bytes = ByteBuffer.allocate(words.length * Long.BYTES);
            bytes.order(ByteOrder.nativeOrder()).asLongBuffer().put(words);
            memory.writeAt(target, bytes.array());
          },
          clock);
    }
  }

  private interface WordWriter {
    void writeWords(long address, long... words) throws IOException;
  }

  private void writeClock(WordWriter writer, VirtualClock clock) throws IOException {
    writer.writeWords(getStubAddress() + ClockStub.CLOCK_OFFSET_POSITION, clock.getOffsetNanos());
    FileTimes.Bounds bounds = clock.getFileTimes().getBounds();
    writer.writeWords(
        getStatStubAddress(),
        bounds.offsetNanos(),
        bounds.oldLimitSeconds(),
        bounds.newStartSeconds(),
        bounds.newLimitSeconds());
  }

  long getStatStubAddress() throws IOException {
    return getStubAddress() + ClockStub.TOTAL_BYTES;
  }

  private long getStubAddress() throws IOException {
    return stubAddress.orElseThrow(() -> new IOException("its vDSO is not patched"));
  }

  private long mapStubPage(SeizedThread thread) throws IOException {
    // The kernel would overwrite the registers on its return from an exec.
    thread.trapAgain();
    try (var injector = new CallInjector(thread, this)) {
      for (int step = 1; step <= PAGE_SEARCH_STEP_COUNT; step++) {
        long pageAddress = address - step * PAGE_SEARCH_STEP_BYTES;
        if (injector.tryMapCodePage(pageAddress)) {
          return pageAddress;
        }
      }
    }
    throw new IOException("it has no free page near its vDSO");
  }
}
