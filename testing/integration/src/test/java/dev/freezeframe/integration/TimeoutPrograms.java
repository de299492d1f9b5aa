package dev.freezeframe.integration;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.fixture.CommandRunner;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Shell commands that implement a timeout, one for each mechanism. */
final class TimeoutPrograms {
  private TimeoutPrograms() {}

  /** Builds the programs that the commands expect on the path in {@code directory}. */
  static void buildPrograms(Path directory) throws IOException {
    for (String name : List.of("wait_for_input.c", "wait_for_input.go", "wait_for_message.c")) {
      try (InputStream source = requireNonNull(TimeoutPrograms.class.getResourceAsStream(name))) {
        Files.copy(source, directory.resolve(name));
      }
    }
    CommandRunner.forProgram("sh", "-ec")
        .run(
            """
            cd "$0"
            cc wait_for_input.c -o wait_dynamic
            cc -static wait_for_input.c -o wait_static
            cc wait_for_message.c -o wait_for_message
            cc -static wait_for_message.c -o wait_for_message_static
            GOCACHE=$0/go-cache CGO_ENABLED=0 go build -o wait_go wait_for_input.go
            """,
            directory)
        .expectSuccess();
  }

  /**
   * Returns commands by name. Each prints a line as its timeout begins, and succeeds if its
   * standard input ends within {@code $LIMIT} seconds.
   */
  static Map<String, String> createCommands() {
    Map<String, String> commands = new TreeMap<>();
    commands.put("coreutils", "timeout $LIMIT sh -c 'echo ready; exec cat'");
    commands.put(
        "python-subprocess",
        createPythonCommand("import subprocess", "subprocess.run('cat', timeout=limit)"));
    commands.put(
        "python-socket",
        createPythonCommand(
            "import socket, subprocess; own, other = socket.socketpair();"
                + " subprocess.Popen('cat', stdout=other); other.close()",
            "own.settimeout(limit); own.recv(1)"));
    commands.put(
        "python-event",
        createPythonCommand(
            "import threading; ended = threading.Event();"
                + " threading.Thread(target=lambda: (sys.stdin.read(), ended.set())).start()",
            "sys.exit(not ended.wait(limit))"));
    commands.put(
        "python-deadline",
        createPythonCommand(
            "import select, time; deadline = time.time() + limit",
            """
            while not select.select([0], [], [], 0)[0]:
                time.sleep(0.1)
                assert time.time() < deadline"""));
    for (String mechanism : List.of("alarm", "poll", "select", "socket", "timerfd")) {
      commands.put(mechanism, "wait_dynamic " + mechanism + " $LIMIT");
    }
    commands.put("static-alarm", "wait_static alarm $LIMIT");
    commands.put("static-poll", "wait_static poll $LIMIT");
    commands.put(
        "ctest",
        """
        { echo "add_test(input sh -c [[echo >>$PROBE/ready; until [ -e ended ]; do sleep 0.1; done]])" >CTestTestfile.cmake
          { cat <&3; touch ended; } &
          ctest --quiet --timeout $LIMIT; } 3<&0""");
    commands.put("java", JavaTasks.createCommand(WaitingTask.class, "input $LIMIT"));
    commands.put("go", "wait_go $LIMIT");
    commands.put(
        "node",
        "node -e \"setTimeout(() => process.exit(1), $LIMIT * 1000); console.log('ready');"
            + " process.stdin.on('end', () => process.exit(0)).resume()\"");
    commands.put("perl-alarm", "perl -e \"alarm $LIMIT; exec 'echo ready; exec cat'\"");
    commands.put("bash-read", "bash -c 'echo ready; read -t $LIMIT; (($? <= 128))'");
    commands.put("bash-seconds", "bash -c 'echo ready; cat; ((SECONDS < LIMIT))'");
    commands.put(
        "date", "{ end=$(($(date +%s) + LIMIT)); echo ready; cat; [ $(date +%s) -lt $end ]; }");
    commands.put(
        "sleep-and-kill",
        "{ cat <&3 & work=$!; { sleep $LIMIT; kill $work; } >/dev/null 2>&1 & echo ready; wait $work; } 3<&0");
    return commands;
  }

  private static String createPythonCommand(String preparation, String wait) {
    return "python3 -uc \"import sys; limit = $LIMIT; %s; print('ready')\n%s\""
        .formatted(preparation, wait);
  }
}
