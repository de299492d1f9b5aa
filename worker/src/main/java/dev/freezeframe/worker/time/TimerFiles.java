package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.ForeignFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The timerfds of a stopped task, which the worker sets through duplicates of its own. */
final class TimerFiles implements AutoCloseable {
  /** Each reading delays the timer by up to its duration, so a slower one is repeated. */
  private static final long MAX_ERROR_NANOS = 5_000;

  private static final int MAX_READING_COUNT = 50;

  private record SuspendedTimer(ForeignFile file, int clockId, TimerSetting setting) {}

  private final List<SuspendedTimer> timers = new ArrayList<>();

  /** They have an interval, and look like a periodic timer whose interrupt is overdue. */
  private final List<ForeignFile> disarmedFiles = new ArrayList<>();

  /**
   * Takes over {@code file} and disarms it. Returns whether it may have expired since the stop.
   * Processes that share a timer find it disarmed.
   */
  boolean suspendTimer(ForeignFile file, long offsetNanos) throws IOException {
    boolean keepsFile = false;
    try {
      for (int count = 1; ; count++) {
        long[] firstWords = file.readTimer();
        String information = file.readInformation(TaskAccess.getTable());
        long startNanos = System.nanoTime();
        long[] words = file.readTimer();
        var setting =
            TimerSetting.decodeSetting(words, Timespec.NANOSECONDS, startNanos, offsetNanos);
        long tickCount = readTickCount(information);
        if (!TimerSetting.isArmed(firstWords) && setting.intervalNanos() == 0) {
          return tickCount > 0;
        }
        if (count == MAX_READING_COUNT && tickCount == 0 && !TimerSetting.isArmed(words)) {
          disarmedFiles.add(file);
          keepsFile = true;
          return false;
        }
        // A periodic timer shows no remainder between its expiry and the kernel's interrupt.
        boolean isConsistent =
            TimerSetting.isArmed(words)
                && tickCount == readTickCount(file.readInformation(TaskAccess.getTable()))
                && Timespec.getNanos(words, 2, Timespec.NANOSECONDS)
                    <= Timespec.getNanos(firstWords, 2, Timespec.NANOSECONDS);
        if ((isConsistent && setting.errorNanos() <= MAX_ERROR_NANOS)
            || count == MAX_READING_COUNT) {
          int clockId = Integer.parseInt(TaskAccess.findField(information, "clockid"));
          // This discards the unread ticks, which the earlier deadline repeats.
          file.setTimer(new long[4]);
          timers.add(new SuspendedTimer(file, clockId, setting.rewindPeriods(tickCount)));
          keepsFile = true;
          return false;
        }
      }
    } finally {
      if (!keepsFile) {
        file.close();
      }
    }
  }

  void resumeTimers(long offsetNanos) throws IOException {
    try (var _ = this) {
      for (SuspendedTimer timer : timers) {
        timer.file().setTimer(timer.setting().encodeAbsolute(timer.clockId(), offsetNanos));
      }
      for (ForeignFile file : disarmedFiles) {
        if (TimerSetting.isArmed(file.readTimer())) {
          throw new IOException("it has run during the stop");
        }
      }
    }
  }

  @Override
  public void close() {
    timers.forEach(timer -> timer.file().close());
    timers.clear();
    disarmedFiles.forEach(ForeignFile::close);
    disarmedFiles.clear();
  }

  private static long readTickCount(String information) throws IOException {
    return Long.parseLong(TaskAccess.findField(information, "ticks"));
  }
}
