package dev.freezeframe.worker.disturbance;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/** What is known about a program. A name suggests a kind, but never establishes it. */
enum ProgramKind {
  /** Compilers, assemblers, linkers, archivers and their drivers. No result depends on a clock. */
  BUILD_TOOL(
      """
      .*/(\\w+-){0,4}(gcc|g\\+\\+|cc|c\\+\\+|cpp|gfortran|clang|clang\\+\\+|flang|flang-new)(-[\\d.]+)?(-posix|-win32)?
      | .*/(\\w+-){0,4}(as|ld|ld\\.\\w+|lld|mold|dwp|ar|ranlib|nm|objcopy|objdump|strip)(-[\\d.]+)?
      | .*/(cc1|cc1plus|cc1obj|cc1objplus|f951|gnat1|d21|go1|lto1|lto-wrapper|collect2)
      | .*/(clang-(cl|scan-deps|tidy)|llvm-(link|lto2?|mc|tblgen)|llc|opt)(-[\\d.]+)?
      | .*/(rustc|rustdoc|javac|jar|nasm|yasm|nvcc|ptxas|cicc|protoc|flex|bison|m4|ccache)
      | .*/(make|gmake|ninja)
      | .*/pkg/tool/\\w+/(asm|cgo|compile|link|pack|vet)
      """),

  /** System utilities whose results depend on no clock. A task's own program can have any name. */
  UTILITY(
      """
      (/usr)?/bin/(base64|basename|bzip2|cat|chmod|cksum|cmp|comm|cp|cut|dd|diff|dirname|du|echo
      |env|expr|false|find|grep|gzip|head|install|join|ln|ls|md5sum|mkdir|mkfifo|mktemp|mv|nice|nl
      |nohup|od|paste|patch|printf|readlink|realpath|rm|rmdir|sed|seq|setsid|sha\\d+sum|shuf|sleep
      |sort|split|stat|sync|tac|tail|tar|tee|test|touch|tr|true|truncate|uname|uniq|unzip|wc|xargs
      |xz|yes|zip|zstd)
      """),

  /** Its script decides whether it reads a clock. */
  SHELL(".*/bin/(sh|dash|bash)"),

  /** Its script decides whether it reads a clock. */
  PYTHON(".*/python[\\d.]*"),

  /** Its script decides whether it reads a clock. */
  AWK("(/usr)?/bin/[gm]?awk"),

  /** It has a timeout only while it waits for a child, and that shows in its system call. */
  CMAKE(".*/bin/cmake"),

  /** Its only timer is in its command line. */
  TIMEOUT("(/usr)?/bin/timeout"),

  JVM(".*/bin/java"),

  /**
   * It reads clocks, but repeats an interrupted {@code epoll_wait} and ignores the stop of a child.
   */
  EVENT_LOOP(".*/(node|nodejs|ctest|cargo)"),

  OTHER(".*");

  /** The distribution's directories. A name may have a target triple and a version. */
  private static final Pattern SYSTEM_PATH =
      Pattern.compile(
          "(/usr)?/(bin|lib(exec)?/(gcc|llvm|jvm|go)[-\\w.]*(/\\w[-\\w.]*)+)"
              + "/(\\w+-linux-\\w+-|llvm-|lto-)?[\\w+.]+(-[\\d.]+)?");

  private static final MemoizedFunction<ProgramKind> NAME_CLASSIFIER =
      new MemoizedFunction<>(ProgramKind::matchPath);

  private static final MemoizedFunction<ProgramKind> SYSTEM_CLASSIFIER =
      new MemoizedFunction<>(path -> SYSTEM_PATH.matcher(path).matches() ? matchPath(path) : OTHER);

  private final Pattern pathPattern;

  ProgramKind(String pathPattern) {
    this.pathPattern = Pattern.compile(pathPattern, Pattern.COMMENTS | Pattern.DOTALL);
  }

  /** Reads no file, and returns {@link #OTHER} outside the distribution's directories. */
  static ProgramKind classifySystemPath(String path) {
    return SYSTEM_CLASSIFIER.apply(path);
  }

  /** Classifies the program that the task calls {@code path}. Can read its file {@code content}. */
  static ProgramKind classifyExecutable(String path, Path content) {
    ProgramKind kind = NAME_CLASSIFIER.apply(path);
    return kind == classifySystemPath(path) || ToolSignatures.hasSignature(content, kind)
        ? kind
        : OTHER;
  }

  private static ProgramKind matchPath(String path) {
    return Arrays.stream(values())
        .filter(kind -> kind.pathPattern.matcher(path).matches())
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether the program's timers and timed waits are known to change no result. */
  boolean ignoresTime() {
    return this == BUILD_TOOL || this == UTILITY;
  }
}
