package dev.freezeframe.worker.observation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.freezeframe.action.PureOptions;
import dev.freezeframe.action.PurePrograms;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.RootDirectory;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the first access that a pure compile, archive or link would not make. Not thread-safe. */
final class PurityMonitor {
  private static final int MAX_SCRIPT_BYTES = 16 << 10;

  /** What a wrapper script can read without a file that is observed or a further program. */
  private static final Pattern IMPURE_SCRIPT_TEXT =
      Pattern.compile(
          "\\$\\{?[$!]|RANDOM|SECONDS|EPOCH|PID|HOSTNAME|FREEZEFRAME_|=native|\\bTZ"
              + "|/proc/|/sys/|/dev/u?random|(?m)^\\s*(\\.|source)\\s");

  /** Files that yield no observation, and that {@code .incbin} or {@code #embed} can name. */
  private static final Set<String> VOLATILE_FILES =
      Set.of(
          "/dev/random",
          "/dev/urandom",
          "/etc/hostname",
          "/etc/machine-id",
          "/etc/timezone",
          "/proc/sys/kernel/hostname",
          "/proc/uptime",
          "/proc/version");

  private Optional<String> objection = Optional.empty();

  Optional<String> findObjection() {
    return objection;
  }

  /** Must be called while the task waits, because it may delete a program that it has executed. */
  void inspectAccess(FileAccess access, RootDirectory root) throws IOException {
    if (objection.isPresent()) {
      return;
    }
    if (isTimeZoneFile(access.path())) {
      objection = Optional.of("it formatted a date or time");
    } else if (access.operation() == FileAccess.Operation.READ && isVolatileFile(access.path())) {
      objection = Optional.of("it read " + access.path());
    } else if (access.operation() == FileAccess.Operation.READ
        && access.path().endsWith(".cfg")
        && !isPureConfiguration(access.path(), root)) {
      objection = Optional.of("it read options from " + access.path());
    } else if (access.operation() == FileAccess.Operation.EXECUTE
        && root.findVersion(access.path(), /* followsLink= */ true).isPresent()
        && !isPureProgram(access.path(), root)) {
      objection = Optional.of("it ran " + access.path());
    }
  }

  /**
   * Reading the clock takes no system call, but a compiler loads the time zone exactly when it
   * expands {@code __DATE__}, {@code __TIME__} or {@code __TIMESTAMP__}.
   */
  private static boolean isTimeZoneFile(String path) {
    return path.endsWith("/localtime") || path.contains("/zoneinfo/");
  }

  private static boolean isVolatileFile(String path) {
    return VOLATILE_FILES.contains(path) || path.startsWith("/proc/sys/kernel/random/");
  }

  /** Clang reads such a file beside itself without any option that names it. */
  private static boolean isPureConfiguration(String path, RootDirectory root) {
    try {
      Optional<Descriptor> opened = root.openFile(path);
      if (opened.isEmpty()) {
        return true;
      }
      try (Descriptor file = opened.get()) {
        String text = new String(file.readAt(0, MAX_SCRIPT_BYTES), ISO_8859_1);
        return text.length() < MAX_SCRIPT_BYTES && PureOptions.areAllPure(text);
      }
    } catch (IOException _) {
      // It is unreadable, or not a regular file.
      return false;
    }
  }

  private static boolean isPureProgram(String path, RootDirectory root) throws IOException {
    Optional<Descriptor> opened =
        PurePrograms.isKnown(path) ? root.openFile(path) : Optional.empty();
    if (opened.isEmpty()) {
      return false;
    }
    try (Descriptor file = opened.get()) {
      if (new String(file.readAt(0, 4), ISO_8859_1).equals("\177ELF")) {
        return true;
      }
      String script = new String(file.readAt(0, MAX_SCRIPT_BYTES), ISO_8859_1);
      return script.length() < MAX_SCRIPT_BYTES && !IMPURE_SCRIPT_TEXT.matcher(script).find();
    }
  }
}
