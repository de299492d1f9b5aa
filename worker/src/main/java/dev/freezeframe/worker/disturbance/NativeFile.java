package dev.freezeframe.worker.disturbance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * What the imports of one executable or library say about its use of time.
 *
 * @param hasImports false for a static executable, whose functions are unknown
 * @param clockFunction an imported function through which it may read a clock
 */
record NativeFile(
    boolean isGoProgram,
    boolean hasImports,
    Optional<String> clockFunction,
    boolean importsAlarm,
    boolean importsExec,
    boolean importsPtrace,
    List<String> libraryNames) {
  private static final String EXEC_FUNCTIONS = "f?exec[lv]p?e?|execveat";

  /** Functions that read a clock, arm a timer, or can call any function or program that does. */
  private static final Pattern CLOCK_FUNCTION =
      Pattern.compile(
          "time|times|ftime|gettimeofday|clock_gettime|timespec_get|sysinfo|adjtimex|u?alarm"
              + "|setitimer|timer_create|timerfd_create|syscall|dlv?sym|_ZNSt.*chrono.*3nowEv"
              + "|popen|system|posix_spawnp?|"
              + EXEC_FUNCTIONS);

  private static final Pattern ALARM_FUNCTION = Pattern.compile("u?alarm|setitimer");

  private static final int MAX_CACHED_FILE_COUNT = 1024;

  /** The same files are examined at many stops. The key is the identity of a file's version. */
  private static final Map<Map<String, Object>, NativeFile> CACHE = new ConcurrentHashMap<>();

  /** Returns nothing if the file is unreadable, malformed or not an ELF file. Thread-safe. */
  static Optional<NativeFile> readFile(Path path) {
    try {
      Map<String, Object> version = Files.readAttributes(path, "unix:dev,ino,ctime,size");
      if (CACHE.size() >= MAX_CACHED_FILE_COUNT) {
        CACHE.clear();
      }
      // Unlike computeIfAbsent, this holds no lock during a read that may never return.
      Optional<NativeFile> file = Optional.ofNullable(CACHE.get(version));
      if (file.isEmpty()) {
        file = ElfFile.readFile(path).map(NativeFile::classifyImports);
        file.ifPresent(classified -> CACHE.put(version, classified));
      }
      return file;
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static NativeFile classifyImports(ElfFile file) {
    List<String> imports = file.importedSymbols();
    return new NativeFile(
        file.isGoProgram(),
        !imports.isEmpty(),
        imports.stream().filter(CLOCK_FUNCTION.asMatchPredicate()).findFirst(),
        imports.stream().anyMatch(ALARM_FUNCTION.asMatchPredicate()),
        imports.stream().anyMatch(name -> name.matches(EXEC_FUNCTIONS)),
        imports.contains("ptrace"),
        file.libraryNames());
  }

  /** An alarm survives {@code exec}. Go's runtime has no use for one. */
  boolean mayPassOnAlarm() {
    return hasImports ? importsAlarm && importsExec : !isGoProgram;
  }
}
