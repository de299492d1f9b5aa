package dev.freezeframe.action;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The options of compilers, linkers and archivers that are known not to make a result depend on the
 * clock, the CPU or randomness, and not to load code or further options. Any other one is impure.
 */
public final class PureOptions {
  private static final String GENERAL_OPTIONS =
      "-[cESgsvwPrf]|-o.*|-x.*|-[UL].*|-l(?!oad$).*|-O.*|-std=.*|-stdlib=.*|-ansi|-pipe|-pthread|-pg"
          + "|-pedantic(-errors)?|-W[^,]*|-Wno-.*|-M(|M|D|MD|P|G|[FTQ].*)|-J.*|-cpp|-nocpp|-undef"
          + "|-i(system|quote|dirafter|nclude|macros|sysroot).*|--sysroot.*|--target=.*|-target"
          + "|--gcc-(toolchain|install-dir)=.*|-nostd(inc|inc\\+\\+|lib|lib\\+\\+)|-nodefaultlibs"
          + "|-nostartfiles|-no-canonical-prefixes|-Qunused-arguments|--param.*|--32|--64"
          + "|-g([0-3]|gdb[0-3]?|dwarf.*|split-dwarf|z.*|line-tables-only|(no-)?column-info)"
          + "|-shared(-libgcc)?|-static(-[\\w+]+)?|-rdynamic|-pie|-no-pie|-(rtlib|unwindlib)=.*"
          + "|-X(linker|assembler|preprocessor|clang)|-emit-(pch|llvm)|--precompile"
          + "|--noexecstack|--gdwarf-?\\d|--debug-prefix-map.*";

  private static final String FEATURE_OPTIONS =
      "-f(no-)?(pic|PIC|pie|PIE|plt|common|builtin.*|exceptions|non-call-exceptions|rtti|wrapv|trapv"
          + "|visibility.*|(file|debug|macro)-prefix-map=.*|debug-compilation-dir.*|lto.*"
          + "|fat-lto-objects|use-ld=(bfd|gold|lld|mold)|use-linker-plugin|diagnostics-.*"
          + "|color-diagnostics|ansi-escape-codes|message-length=.*|(max-errors|error-limit)=.*"
          + "|(template|constexpr)-(depth|steps|ops-limit|backtrace-limit).*|strict-[a-z-]+.*"
          + "|stack-(protector.*|clash-protection|check)|cf-protection.*|sanitize.*|openmp.*"
          + "|(function|data)-sections|omit-frame-pointer|(asynchronous-)?unwind-tables"
          + "|inline.*|unroll-.*|(tree-|slp-)?vectorize|tree-[a-z-]+|ipa-[a-z-]+|align-.*"
          + "|fast-math|math-errno|finite-math-only|(trapping|rounding)-math|signed-zeros"
          + "|fp-contract=.*|excess-precision=.*|(un)?signed-char|short-(enums|wchar)|char8_t"
          + "|freestanding|permissive|ms-extensions|gnu89-inline|ident|semantic-interposition"
          + "|threadsafe-statics|use-cxa-atexit|sized-deallocation|aligned-new|coroutines|concepts"
          + "|delete-null-pointer-checks|optimize-sibling-calls|lifetime-dse|merge-all-constants"
          + "|tls-model=.*|trivial-auto-var-init=.*|zero-call-used-regs=.*|(input|exec)-charset=.*"
          + "|(standalone-debug|limit-debug-info|debug-types-section|var-tracking.*)|addrsig"
          + "|pch-(timestamp|instantiate-templates|preprocess)|integrated-as|random-seed=.*"
          + "|modules-ts|module-(mapper=[^|<:=]*|file=.*|output.*)|deps-(format|file|target)=.*"
          + "|preprocessed|(free|fixed)-(form|line-length-.*)|implicit-none|backtrace|check=.*"
          + "|default-(real|double|integer)-8|allow-argument-mismatch)";

  private static final String MACHINE_OPTIONS =
      "-m(arch|cpu|tune|fpu)=(?!.*native).*|-m(abi|cmodel|fpmath|float-abi|branch-protection)=.*"
          + "|-m(no-)?(32|64|x32|arm|thumb|mmx|s?sse[\\d.a]*|avx[\\w.-]*|fma|f16c|bmi2?|popcnt|lzcnt"
          + "|aes|vaes|sha|v?pclmul(qdq)?|crc32|cx16|red-zone|omit-leaf-frame-pointer|outline-atomics"
          + "|soft-float|hard-float|general-regs-only|relax)";

  /** A linker takes its long options with one hyphen or with two. */
  private static final String LINKER_OPTIONS =
      "-[eEhmRTuz]|-z[a-z=\\d-]+|-T.*|-[()]|--?((no-)?(as-needed|undefined|whole-archive|gc-sections"
          + "|allow-shlib-undefined|fatal-warnings|export-dynamic|relax|undefined-version"
          + "|copy-dt-needed-entries)|(start|end)-group|(push|pop)-state|(en|dis)able-new-dtags"
          + "|(soname|rpath|rpath-link|version-script|dynamic-list|dynamic-linker|exclude-libs|wrap"
          + "|defsym|entry|script|undefined|Map|dependency-file|hash-style|icf|sort-common|threads"
          + "|compress-debug-sections|unresolved-symbols)(=.*)?|build-id(=(sha1|md5|fast|none))?"
          + "|B(static|dynamic|symbolic|symbolic-functions)|strip-(all|debug)|eh-frame-hdr|gdb-index"
          + "|allow-multiple-definition|color-diagnostics|warn-[a-z-]+)";

  /** Whether an archive has timestamps is checked in the archive itself. */
  private static final String ARCHIVER_OPTIONS = "-[cqrsuDTP]+|--thin";

  private static final Pattern PURE_OPTION =
      Pattern.compile(
          String.join(
              "|",
              GENERAL_OPTIONS,
              FEATURE_OPTIONS,
              MACHINE_OPTIONS,
              LINKER_OPTIONS,
              ARCHIVER_OPTIONS),
          Pattern.DOTALL);

  /** Passes its parts on to the linker, the assembler or the preprocessor. */
  private static final Pattern FORWARDING_OPTION = Pattern.compile("-W[lap],.*", Pattern.DOTALL);

  private static final Pattern WORD_SEPARATOR = Pattern.compile("[\\s'\"]+");

  private PureOptions() {}

  /** Returns whether {@code word} is a pure option or an operand. A response file is neither. */
  static boolean isPure(String word) {
    // These are most of a command's options.
    if (word.startsWith("-D") || word.startsWith("-I")) {
      return true;
    }
    if (FORWARDING_OPTION.matcher(word).matches()) {
      return Stream.of(word.split(",", -1)).skip(1).allMatch(PureOptions::isPure);
    }
    return word.startsWith("-") ? PURE_OPTION.matcher(word).matches() : !word.startsWith("@");
  }

  /** Returns whether each word in the {@code text} of a response or configuration file is pure. */
  public static boolean areAllPure(String text) {
    return Stream.of(WORD_SEPARATOR.split(text, -1)).allMatch(PureOptions::isPure);
  }
}
