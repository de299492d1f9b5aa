package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.SeccompCall;
import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Redirects the call sites of a task's {@code stat} calls to the {@link StatStub}, so that only the
 * first call from each is trapped. A site that cannot be patched stays trapped. Thread-safe.
 */
final class StatSites {
  /** The length of {@code mov eax, NUMBER; syscall}. */
  private static final int SITE_BYTES = 7;

  private static final int JUMP_BYTES = 5;
  private static final long MAX_JUMP_DISTANCE = Integer.MAX_VALUE - 4096;
  private static final int MAX_VISITED_SITE_COUNT = 4096;

  private record Site(int threadId, long endAddress) {}

  private final VdsoImage image;
  private final Set<Site> visitedSites = ConcurrentHashMap.newKeySet();

  StatSites(VdsoImage image) {
    this.image = image;
  }

  /** Such a call is reported only to the task's observer. */
  static boolean isConvertedByStub(SeccompCall call) {
    return call.getArgument(5) == SeccompFilter.createSiteMarker(call.getInstructionPointer());
  }

  /** {@code thread} is held behind the {@code syscall} instruction of {@code call}. */
  void patchSite(TimeCall kind, SeccompCall call, SeizedThread thread) {
    if (visitedSites.size() >= MAX_VISITED_SITE_COUNT) {
      visitedSites.clear();
    }
    long endAddress = call.getInstructionPointer();
    try {
      if (visitedSites.add(new Site(thread.getThreadId(), endAddress))) {
        patchSite(kind, endAddress, thread);
      }
    } catch (IOException _) {
      // The jump is written last, so the site is unchanged.
    }
  }

  private void patchSite(TimeCall kind, long endAddress, SeizedThread thread) throws IOException {
    int threadId = thread.getThreadId();
    long word = TaskAccess.getMemory().readLongs(threadId, endAddress - Long.BYTES, 1)[0];
    long previousByte = word & 0xff;
    // With the prefix 41, the instruction would load r8d.
    if (word >>> Byte.SIZE != (0x050f_00000000_b8L | (long) kind.getNumber() << Byte.SIZE)
        || previousByte == 0x41
        || !isOnlyUserOfMemory(threadId)) {
      return;
    }
    Vdso vdso = Vdso.locateVdso(image, threadId);
    long stubAddress = vdso.getStatStubAddress();
    long returnPosition = endAddress - stubAddress;
    int roomBytes = image.getStatStubRoomBytes();
    // A trampoline has such a site too.
    if (Math.abs(returnPosition) > MAX_JUMP_DISTANCE
        || (returnPosition >= 0 && returnPosition <= roomBytes)) {
      return;
    }
    int position = findFreeTrampoline(threadId, stubAddress, roomBytes);
    if (position + StatStub.TRAMPOLINE_BYTES > roomBytes) {
      return;
    }
    if (position == StatStub.TRAMPOLINE_POSITION) {
      thread.writeWords(
          stubAddress + StatStub.CONVERT_STAT_POSITION, StatStub.createRoutineWords());
    }
    thread.writeWords(
        stubAddress + position,
        StatStub.createTrampolineWords(kind, stubAddress, position, returnPosition));
    // The syscall instruction stays, for any jump to it.
    long distance = position - (returnPosition - SITE_BYTES + JUMP_BYTES);
    thread.writeWords(
        endAddress - Long.BYTES,
        0x050f_00000000_e900L
            | Integer.toUnsignedLong((int) distance) << Short.SIZE
            | previousByte);
  }

  private static int findFreeTrampoline(int threadId, long stubAddress, int roomBytes)
      throws IOException {
    long[] words = TaskAccess.getMemory().readLongs(threadId, stubAddress, roomBytes / Long.BYTES);
    int position = StatStub.TRAMPOLINE_POSITION;
    while (position / Long.BYTES < words.length && words[position / Long.BYTES] != 0) {
      position += StatStub.TRAMPOLINE_BYTES;
    }
    return position;
  }

  /** The write of the jump is not atomic, so no other thread may execute the site. */
  private static boolean isOnlyUserOfMemory(int threadId) throws IOException {
    ThreadStatus status = TaskAccess.readStatus(threadId);
    return status.getNumber("Threads") == 1
        && !ProcessMemory.mayBeShared(threadId, status.getNumber("PPid"));
  }
}
