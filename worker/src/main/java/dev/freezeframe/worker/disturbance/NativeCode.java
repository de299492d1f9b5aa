package dev.freezeframe.worker.disturbance;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Judges a dynamically linked program by the functions that it and its libraries import. */
final class NativeCode {
  /** Functions that read a clock, arm a timer, or can call any function that does. */
  private static final Pattern CLOCK_FUNCTION =
      Pattern.compile(
          "time|times|ftime|gettimeofday|clock_gettime|timespec_get|sysinfo|adjtimex|u?alarm"
              + "|setitimer|timer_create|timerfd_create|syscall|dlv?sym|_ZNSt.*chrono.*3nowEv");

  private static final Pattern ALARM_FUNCTION = Pattern.compile("u?alarm|setitimer");

  /** These read a clock only for a caller that imports one of the functions above. */
  private static final Pattern RUNTIME_LIBRARY =
      Pattern.compile(
          ".*/(ld-linux[\\w-]*|lib(c|m|dl|rt|pthread|gcc_s|stdc\\+\\+|c\\+\\+|c\\+\\+abi|unwind))"
              + "\\.so[\\d.]*");

  private NativeCode() {}

  static ClockUse findClockUse(StoppedProcess process) {
    Optional<ElfFile> executable = process.readExecutable();
    if (executable.filter(file -> !file.importedSymbols().isEmpty()).isEmpty()
        || executable.get().isGoProgram()) {
      return new ClockUse.Possible("may read a clock");
    }
    return findImport(executable.get(), CLOCK_FUNCTION)
        .map(function -> "imports " + function)
        .or(() -> findClockLibrary(process))
        .<ClockUse>map(ClockUse.Possible::new)
        .orElse(ClockUse.NONE);
  }

  static boolean importsAlarm(ElfFile executable) {
    return findImport(executable, ALARM_FUNCTION).isPresent();
  }

  private static Optional<String> findClockLibrary(StoppedProcess process) {
    return listLibraries(process).stream()
        .filter(path -> !RUNTIME_LIBRARY.matcher(path).matches())
        .filter(
            path ->
                ElfFile.readFile(process.resolvePath(path))
                    .filter(library -> findImport(library, CLOCK_FUNCTION).isEmpty())
                    .isEmpty())
        .findFirst()
        .map(path -> "may read a clock in " + path);
  }

  private static List<String> listLibraries(StoppedProcess process) {
    return process
        .readText("maps")
        .lines()
        .filter(line -> line.contains(" r-xp ") && line.contains("/"))
        .map(line -> line.substring(line.indexOf('/')))
        .filter(path -> !path.equals(process.getExecutablePath()))
        .distinct()
        .toList();
  }

  private static Optional<String> findImport(ElfFile file, Pattern functionPattern) {
    return file.importedSymbols().stream().filter(functionPattern.asMatchPredicate()).findFirst();
  }
}
