package dev.freezeframe.worker.linux;

import java.util.Arrays;
import java.util.Locale;

/** Names the system calls of a task for its user. */
public final class SystemCallNames {
  /** Calls that can wait for a disk, or start a process, and that no other enumeration has. */
  private enum OtherCall {
    CLONE(56, 220),
    CLONE3(435, 435),
    EXECVEAT(322, 281),
    FDATASYNC(75, 83),
    FORK(57, -1),
    FSYNC(74, 82),
    FTRUNCATE(77, 46),
    GETDENTS64(217, 61),
    MSYNC(26, 227),
    RENAME(82, -1),
    SYNC(162, 81),
    UNLINK(87, -1),
    UNLINKAT(263, 35);

    private final int number;

    OtherCall(int x86Number, int aarch64Number) {
      number = SystemCall.isX86() ? x86Number : aarch64Number;
    }
  }

  private SystemCallNames() {}

  /** Returns the name of the call, or a phrase with its {@code number}. */
  public static String describeCall(int number) {
    return BlockingCall.findCall(number)
        .map(BlockingCall::name)
        .or(
            () ->
                Arrays.stream(SystemCall.values())
                    .filter(call -> call.getNumber() == number)
                    .map(SystemCall::name)
                    .findAny())
        .or(
            () ->
                Arrays.stream(OtherCall.values())
                    .filter(call -> call.number == number)
                    .map(OtherCall::name)
                    .findAny())
        .map(name -> name.toLowerCase(Locale.ROOT))
        .orElse("system call " + number);
  }
}
