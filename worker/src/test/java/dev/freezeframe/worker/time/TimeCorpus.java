package dev.freezeframe.worker.time;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The cases of {@code corpus.txt}, and the programs that they run. */
final class TimeCorpus {
  /** The full corpus also needs Go, Rust, Node, CMake, Meson, Ninja, ccache, gdb and strace. */
  static final boolean IS_FULL = System.getProperty("freezeframe.corpus", "").equals("full");

  private static final Pattern LINE = Pattern.compile("(?m)^(\\w+) ([\\w ]+)(\\*?): (.*)$");
  private static final String JAVA_DIRECTORY = System.getProperty("java.home") + "/bin";

  enum Expectation {
    TIMEOUT,
    SUCCESS,
    DISTURBED
  }

  record Case(Expectation expectation, String name, String command) {}

  private final Path directory;

  TimeCorpus(Path directory) throws Exception {
    this.directory = directory;
    for (String name :
        "cases.h waits.c behaviors.c timeouts.py timeouts.go timeouts.rs Timeouts.java file-times.sh"
            .split(" ", -1)) {
      Files.writeString(directory.resolve(name), readResource(name));
    }
    runScript(
        "cc waits.c -o waits; cc -static waits.c -o static_waits; cc behaviors.c -o behaviors");
    if (IS_FULL) {
      runScript(
          """
          cc -fsanitize=address behaviors.c -o sanitized_behaviors
          CGO_ENABLED=0 GOCACHE=$PWD/go-cache go build -o go_timeouts timeouts.go
          rustc -o rust_timeouts timeouts.rs
          %s/javac Timeouts.java
          """
              .formatted(JAVA_DIRECTORY));
    }
  }

  static List<Case> listCases() throws IOException {
    return LINE.matcher(readResource("corpus.txt"))
        .results()
        .filter(line -> IS_FULL || line.group(3).isEmpty())
        .map(
            line ->
                new Case(
                    Expectation.valueOf(line.group(1).toUpperCase(Locale.ROOT)),
                    line.group(2),
                    line.group(4)))
        .toList();
  }

  /** Returns a shell command that ends all jobs of {@code command}, and exits with its status. */
  String wrapCommand(String command, int serverPort) {
    return ("export BIN=%1$s PATH=%1$s:$PATH HOME=$PWD JAVA='%2$s/java -XX:-UsePerfData' PORT=%3$d;"
            + " bash -c '%4$s' >report.log 2>&1; status=$?; touch end; cat report.log; exit $status")
        .formatted(directory, JAVA_DIRECTORY, serverPort, command.replace("'", "'\\''"));
  }

  private void runScript(String script) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-ec", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input = TimeCorpus.class.getResourceAsStream(name)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
