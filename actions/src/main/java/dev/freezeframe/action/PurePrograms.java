package dev.freezeframe.action;

import java.util.Set;
import java.util.regex.Pattern;

/** Recognizes, by name, the programs whose outputs follow from their arguments and reads. */
public final class PurePrograms {
  private static final Pattern COMPILER_OR_LINKER =
      compileToolPattern(
          "cc|c\\+\\+|c89|c99|gcc|g\\+\\+|clang|clang\\+\\+|gfortran|f95"
              + "|as|ld|ld\\.(bfd|gold|lld|mold)|lld|mold");
  private static final Pattern ARCHIVER = compileToolPattern("(gcc-|llvm-)?(ar|ranlib)");

  /** The programs that the above start, including those of GCC's LTO and of wrapper scripts. */
  private static final Pattern SUBPROGRAM =
      compileToolPattern(
          "cc1|cc1plus|cc1obj|cc1objplus|f951|collect2|lto1|lto-wrapper|objcopy|make"
              + "|ld-linux[\\w-]*\\.so\\.\\d|ld-musl-\\w+\\.so\\.1");

  private static final Set<String> UTILITIES =
      Set.of(
          "sh",
          "dash",
          "bash",
          "env",
          "true",
          "cmake",
          "rm",
          "mv",
          "touch",
          "cat",
          "basename",
          "dirname",
          "readlink");

  private PurePrograms() {}

  /** Returns whether a compile, archive or link stays pure if it executes {@code program}. */
  public static boolean isKnown(String program) {
    return isCompilerOrLinker(program)
        || isArchiver(program)
        || UTILITIES.contains(getName(program))
        || SUBPROGRAM.matcher(getName(program)).matches();
  }

  static boolean isCompilerOrLinker(String program) {
    return COMPILER_OR_LINKER.matcher(getName(program)).matches();
  }

  static boolean isArchiver(String program) {
    return ARCHIVER.matcher(getName(program)).matches();
  }

  static String getName(String program) {
    return program.substring(program.lastIndexOf('/') + 1);
  }

  /** A tool's name may have a target triple before it and a version after it. */
  private static Pattern compileToolPattern(String names) {
    return Pattern.compile("(([\\w.]+-){2,4})?(" + names + ")(-[\\d.]+)?");
  }
}
