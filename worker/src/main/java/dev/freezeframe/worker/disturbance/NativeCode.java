package dev.freezeframe.worker.disturbance;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Judges a dynamically linked program by the functions that it and its libraries import. */
final class NativeCode {
  /** These read a clock only for a caller that imports a clock function. */
  private static final Pattern RUNTIME_LIBRARY =
      Pattern.compile(
          ".*/(ld-linux[\\w-]*|lib(c|m|dl|rt|pthread|gcc_s|stdc\\+\\+|c\\+\\+|c\\+\\+abi|unwind))"
              + "\\.so[\\d.]*");

  private NativeCode() {}

  static ClockUse findClockUse(StoppedProcess process) {
    Optional<NativeFile> executable = process.readExecutable();
    if (executable.filter(NativeFile::hasImports).isEmpty() || executable.get().isGoProgram()) {
      return new ClockUse.Possible("may read a clock");
    }
    return executable
        .get()
        .clockFunction()
        .map(function -> "imports " + function)
        .or(() -> findClockLibrary(process))
        .<ClockUse>map(ClockUse.Possible::new)
        .orElse(ClockUse.NONE);
  }

  /** Judges a program that is not running, so that only the names of its libraries are known. */
  static boolean isClockFree(NativeFile executable) {
    return executable.hasImports()
        && !executable.isGoProgram()
        && executable.clockFunction().isEmpty()
        && executable.libraryNames().stream()
            .allMatch(name -> RUNTIME_LIBRARY.matcher("/" + name).matches());
  }

  private static Optional<String> findClockLibrary(StoppedProcess process) {
    return listLibraries(process).stream()
        .filter(path -> !RUNTIME_LIBRARY.matcher(path).matches())
        .filter(
            path ->
                NativeFile.readFile(process.resolvePath(path))
                    .filter(library -> library.clockFunction().isEmpty())
                    .isEmpty())
        .findFirst()
        .map(path -> "may read a clock in " + path);
  }

  static List<String> listLibraries(StoppedProcess process) {
    return process
        .readText("maps")
        .lines()
        .filter(line -> line.contains(" r-xp ") && line.contains("/"))
        .map(line -> line.substring(line.indexOf('/')))
        .filter(path -> !path.equals(process.getExecutablePath()))
        .distinct()
        .toList();
  }
}
