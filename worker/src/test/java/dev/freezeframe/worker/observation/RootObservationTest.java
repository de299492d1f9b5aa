package dev.freezeframe.worker.observation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.OverlaySpecification;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.TestPrograms;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What real commands observe in the roots of a build. */
class RootObservationTest {
  private ObservedBuild build;

  @BeforeEach
  void createBuild(@TempDir Path directory) throws Exception {
    build = new ObservedBuild(directory, LauncherKind.NAMESPACES_SIGNAL);
    build.createFiles(
        """
        mkdir -p d/e empty
        echo old >a; echo b >b; echo f >d/f; echo g >d/e/g; echo x >'ü x'
        ln -s d/e link; ln -s link chain; ln -s ../a d/up; ln -s loop loop; ln -s gone dangling
        cp /bin/sh shell; printf '#! ./shell -e\\n' >script; chmod +x script
        """);
  }

  @AfterEach
  void closeBuild() throws Exception {
    build.close();
  }

  static List<Arguments> listCommands() {
    return List.of(
        arguments(":", ""),
        arguments("cat a ./d//f ü*", "FILE a, FILE d/f, FILE ü x, LISTING "),
        arguments("test -e a; test -e x/y/z; test -e b/c; :", "FILE a, ABSENT x/y/z, ABSENT b/c"),
        arguments("cd d && cat f", "DIRECTORY d, FILE d/f"),
        arguments(
            "read _ <a; cd d; read _ <f; cd e; read _ <g",
            "FILE a, DIRECTORY d, FILE d/f, DIRECTORY d/e, FILE d/e/g"),
        arguments(
            "read _ <a; (cd d; read _ <f); read _ <b", "FILE a, DIRECTORY d, FILE d/f, FILE b"),
        arguments("echo d/*", "DIRECTORY d, LISTING d"),
        arguments("cat chain/g", "SYMLINK chain, SYMLINK link, FILE d/e/g"),
        arguments("cat link/../f", "SYMLINK link, DIRECTORY d/e, FILE d/f"),
        arguments("! cat x/../a", "ABSENT x"),
        arguments("cat " + "./".repeat(2000) + "a", "FILE a"),
        arguments("readlink chain", "SYMLINK chain"),
        arguments("test -h link/; :", "SYMLINK link, DIRECTORY d/e"),
        arguments("! cat loop dangling", "SYMLINK loop, SYMLINK dangling, ABSENT gone"),
        arguments("./script", "EXECUTABLE script, EXECUTABLE shell"),
        arguments("echo >a; echo >d/new", "DIRECTORY d"),
        arguments("echo >>a; echo 1<>b", "FILE a, WRITE a, FILE b, WRITE b"),
        arguments("cat a; : >a; echo >>a", "FILE a"),
        arguments("set -C; echo >new", "ABSENT new"),
        arguments("unlink a; rmdir empty", "FILE a, LISTING empty, DIRECTORY empty"),
        arguments("chmod +x a", "FILE a, WRITE a"),
        arguments("link a new", "FILE a, ABSENT new"),
        arguments("cat /proc/self/cwd/a /proc/$$/cwd/b", "FILE a, FILE b"),
        arguments("exec 5<d; cat /dev/fd/5/f", "DIRECTORY d, FILE d/f"));
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void observesExactly(String command, String expected) throws Exception {
    assertThat(build.describeCommand(command))
        .containsExactlyInAnyOrder(expected.isEmpty() ? new String[0] : expected.split(", "));
  }

  /** Each call fails, but would have copied every link in "d" to a new path in "d". */
  @ParameterizedTest
  @ValueSource(strings = {"mv -T", "link"})
  void reportsUnknownReadsIfMovesMultiplyLinks(String program) throws Exception {
    String command = "for name in 1 2 3 4; do ! " + program + " d d/$name; done";

    assertThat(build.waitForObservations(build.launchCommand(command))).isEmpty();
  }

  @Test
  void observesReadAfterMoveOfManyLinks() throws Exception {
    build.createFiles("mkdir many; cd many; seq -f ../target%g 20000 | xargs ln -s -t .");

    assertThat(build.describeCommand("mv many d/moved; ! cat d/moved/target7"))
        .contains("ABSENT d/target7");
  }

  static List<Arguments> listIndirectReads() {
    return List.of(
        arguments("ln -s d/f new; cat new; rm new", "FILE d/f"),
        arguments("ln -s d new; ln -s ../../b new/e/second; cat d/e/second", "FILE b"),
        arguments("ln -s a new; ln -sf b new; cat new", "FILE b"),
        arguments("mkdir new; cat new/../a", "FILE a"),
        arguments("rm link; mkdir link; cat link/../b", "FILE b"),
        arguments("mv d/up d/e/up; cat d/e/up; :", "ABSENT d/a"),
        arguments("mkdir n; ln -s ../b n/l; mv n m; cat m/l", "FILE b"),
        arguments("mv d new", "FILE d/e/g"),
        arguments("mv d new", "LISTING d/e"),
        arguments("mv a new", "FILE a"),
        arguments("ln -s \"$PWD/d\" ../host/in; cat ../host/in/f; rm ../host/in", "FILE d/f"),
        arguments("find d -name g -execdir cat {} +", "FILE d/e/g"),
        arguments("printf '#!./shell\\n' >new; chmod +x new; ./new; rm new", "EXECUTABLE shell"),
        arguments("(setsid cat a) | cat", "FILE a"));
  }

  @ParameterizedTest
  @MethodSource("listIndirectReads")
  void observesAnIndirectRead(String command, String expected) throws Exception {
    assertThat(build.describeCommand(command)).contains(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"os.fchdir(directory)", "thread.start(); thread.join()"})
  void resolvesAPathInTheNewWorkingDirectory(String change) throws Exception {
    String program =
        """
        import os, threading
        directory = os.open("d", os.O_RDONLY)
        thread = threading.Thread(target=os.fchdir, args=[directory])
        os.stat("a")
        %s
        open("f")
        """
            .formatted(change);

    assertThat(build.describeCommand("python3 -c '" + program + "'"))
        .contains("FILE d/f")
        .doesNotContain("ABSENT f");
  }

  @Test
  void answersWithTheContentThatTheTaskStartedWith() throws Exception {
    assertThat(build.observeCommand("echo new >>a; cat a"))
        .contains(
            Observation.newBuilder()
                .setPath(build.root + "/a")
                .setType(Observation.Type.FILE)
                .setDetail(Digests.computeDigest(ByteString.copyFromUtf8("old\n")).getSha256())
                .build());
  }

  @Test
  void signalsOfAShellFailNoCallAndStillEndItsRead() throws Exception {
    ObservedBuild.Execution execution =
        build.launchCommand(
            """
            for index in $(seq 300); do : & test -e a || echo failed; done; wait
            mkfifo ready; exec 3<>ready; trap : CHLD
            (until grep -q '^0 ' /proc/$$/syscall || grep -q '^63 ' /proc/$$/syscall; do :; done) &
            read -r status <&3 || echo interrupted
            """);

    assertThat(execution.task().waitForOutput()).isEqualTo("interrupted\n");
    assertThat(execution.recorder().mayHaveFailedCall()).isFalse();
  }

  /** The imports precede the timer, since an interrupted {@code opendir} reruns the attempt. */
  @Test
  void signalStillEndsTheOpenOfAFifo() throws Exception {
    String program =
        """
        import ctypes, os, signal
        os.mkfifo("fifo")
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        for _ in range(5000): assert os.access("a", os.R_OK)
        print(ctypes.CDLL(None).open(b"fifo", os.O_RDONLY))
        signal.setitimer(signal.ITIMER_REAL, 0)
        """;

    assertThat(build.launchCommand("python3 -c '" + program + "'").task().waitForOutput())
        .isEqualTo("-1\n");
  }

  /** Each {@code source} makes the kernel or another process send {@code signal} once or more. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SIGPIPE | send_signals(getpid())",
        "SIGTSTP | send_signals(getpid())",
        "SIGABRT | send_to_thread(getpid())",
        "SIGURG  | send_urgent_data()",
        "SIGUSR1 | start_timer()",
        "SIGUSR2 | request_io_signal()",
        "SIGUSR1 | use_clone_exit_signal()",
        "SIGUSR2 | use_clone3_exit_signal()",
        "SIGINT  | type_interrupts()"
      })
  void noSignalFailsACall(String signal, String source, @TempDir Path programDirectory)
      throws Exception {
    ObservedBuild.Execution execution =
        launchInterruptedProgram(
            programDirectory, "-DSIGNAL=%s '-DSOURCE=%s'".formatted(signal, source));

    assertThat(execution.task().waitForOutput()).isEqualTo("no failure\n");
    assertThat(execution.recorder().mayHaveFailedCall()).isFalse();
  }

  /** One signal interrupts the {@code rt_sigreturn} of the other's handler. */
  @Test
  void nestedSignalsFailNoCall(@TempDir Path programDirectory) throws Exception {
    ObservedBuild.Execution execution =
        launchInterruptedProgram(
            programDirectory, "-DSIGNAL=SIGUSR1 '-DSOURCE=start_two_timers()' -DSIGNAL_COUNT=2000");

    assertThat(execution.task().waitForOutput()).isEqualTo("no failure\n");
    assertThat(execution.recorder().mayHaveFailedCall()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "start_timer(); syscall(SYS_faccessat, AT_FDCWD, \".\", F_OK)",
        "start_nesting_timer(); syscall(SYS_faccessat, AT_FDCWD, \".\", F_OK)",
        "start_timer(); call_inline_access()"
      })
  void detectsAFailedCallWhoseNumberIsUnknown(
      String source, String call, @TempDir Path programDirectory) throws Exception {
    ObservedBuild.Execution execution =
        launchInterruptedProgram(
            programDirectory,
            "-DSIGNAL=SIGUSR1 -DSIGNAL_COUNT=1000000 '-DSOURCE=%s' '-DCALL=%s'"
                .formatted(source, call));

    assertThat(execution.task().waitForOutput()).isEqualTo("EINTR\n");
    assertThat(execution.recorder().mayHaveFailedCall()).isTrue();
  }

  private ObservedBuild.Execution launchInterruptedProgram(Path directory, String options)
      throws Exception {
    build.createFiles(
        "cp " + TestPrograms.compileProgram(directory, "interrupt_call", options) + " program");
    return build.launchCommand("./program");
  }

  @Test
  void signalThatAThreadRaisesItselfFailsNoCall() throws Exception {
    ObservedBuild.Execution execution =
        build.launchCommand(
            """
            python3 -c 'import os, signal
            signal.signal(signal.SIGABRT, lambda *_: None)
            signal.raise_signal(signal.SIGABRT)'
            """);
    execution.task().waitForOutput();

    assertThat(execution.recorder().mayHaveFailedCall()).isFalse();
  }

  /** Like libuv, the program goes on without a ring. */
  @Test
  void refusesTheRingOfCMakeAndStillObservesIt() throws Exception {
    build.createFiles(
        """
        mkdir bin; cc -x c -o bin/cmake - <<'EOF'
        #include <errno.h>
        #include <unistd.h>
        int main(void) { return syscall(425, 0, 0) != -1 || errno != ENOSYS; }
        EOF
        """);

    assertThat(build.describeCommand("bin/cmake && cat a")).contains("FILE a");
  }

  @Test
  void letsAChildsExitInterruptARead() throws Exception {
    String program =
        """
        import os, signal, subprocess, sys
        signal.signal(signal.SIGCHLD, lambda *_: sys.exit(0))
        signal.alarm(20)
        subprocess.Popen(["sleep", "0.2"])
        os.read(os.pipe()[0], 1)
        """;

    assertThat(build.describeCommand("python3 -c '" + program + "' && cat a")).contains("FILE a");
  }

  @Test
  void addsDeclaredInputsAndTimestamps() throws Exception {
    OverlaySpecification.Builder overlay = build.specification.getOverlayBuilder();
    overlay.addAllDeclaredInputs(List.of("link", "missing"));
    overlay.getEdgeBuilder().setObservesTimestamps(true);

    assertThat(build.describeCommand("cat a"))
        .containsExactly(
            "FILE a",
            "TIMESTAMP a",
            "LISTING d/e",
            "FILE d/e/g",
            "TIMESTAMP d/e/g",
            "SYMLINK link",
            "ABSENT missing");
  }

  @Test
  void omitsTheResponseFileScratchPathsAndOutputDirectories() throws Exception {
    OverlaySpecification.Builder overlay = build.specification.getOverlayBuilder();
    overlay.getEdgeBuilder().setResponseFile("a");
    overlay.getWorkspaceBuilder().addScratchGlobs("d");
    build.specification.addOutputs("empty/output");

    assertThat(build.describeCommand("cat a b d/f; test -d empty")).containsExactly("FILE b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "test -e \"$(printf '\\377')\"",
        "python3 -c 'import os; os.chroot(\"/\")'",
        "python3 -c 'import ctypes; ctypes.CDLL(None).syscall(425, 0, 0)'",
        "python3 -c 'import ctypes; ctypes.CDLL(None).syscall(0x40000027)'",
        "python3 -c 'import socket as s; l = s.create_server((\"127.0.0.1\", 0)); s.create_connection(l.getsockname())'",
        "ln -s /proc/self/cwd new; cat new/a"
      })
  void reportsNothingIfReadsCannotBeFollowed(String command) throws Exception {
    assertThat(build.waitForObservations(build.launchCommand(command + "; cat a"))).isEmpty();
  }
}
