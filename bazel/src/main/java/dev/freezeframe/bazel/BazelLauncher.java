package dev.freezeframe.bazel;

import dev.freezeframe.client.CallerLocale;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.StatusText;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs the user's Bazel against a private gateway. */
public final class BazelLauncher {
  private static final Set<String> BUILDING_COMMANDS = Set.of("build", "test", "run", "coverage");
  private static final Set<String> OTHER_COMMANDS =
      Set.of(
          "aquery",
          "clean",
          "config",
          "cquery",
          "dump",
          "fetch",
          "help",
          "info",
          "mod",
          "query",
          "shutdown",
          "sync",
          "vendor",
          "version");

  /** A transfer of a large blob has to end within Bazel's deadline. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

  private static final Pattern LABEL = Pattern.compile("(@*[\\w.~+-]*//|:|\\.\\.\\.)[\\w/.:+*-]*");
  private static final int MAX_RUN_NAME_LENGTH = 200;

  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(10);

  /**
   * What Bazel has to know about the cluster.
   *
   * @param jobCount how many actions Bazel has in flight
   * @param isTemporary the cluster's blobs are gone when the command ends
   */
  public record ClusterProperties(int jobCount, boolean isTemporary) {}

  private final String program;
  private final List<String> arguments;

  public BazelLauncher(String program, List<String> arguments) {
    this.program = program;
    this.arguments = arguments;
  }

  /** Returns whether the command can execute actions. */
  public boolean isBuild() {
    return arguments.stream()
        .filter(word -> BUILDING_COMMANDS.contains(word) || OTHER_COMMANDS.contains(word))
        .findFirst()
        .filter(BUILDING_COMMANDS::contains)
        .isPresent();
  }

  /**
   * Returns the command and its labels. Any other argument may be a secret, and a run's name is
   * public.
   */
  public String formatRunName() {
    String name =
        arguments.stream()
            .dropWhile(word -> !BUILDING_COMMANDS.contains(word))
            .takeWhile(word -> !word.equals("--"))
            .filter(word -> BUILDING_COMMANDS.contains(word) || LABEL.matcher(word).matches())
            .collect(Collectors.joining(" ", "bazel ", ""));
    return name.substring(0, Math.min(name.length(), MAX_RUN_NAME_LENGTH));
  }

  /** Returns whether Bazel would ignore the file that names the gateway, and build locally. */
  public boolean ignoresRcFiles() {
    return arguments.stream()
        .takeWhile(word -> !BUILDING_COMMANDS.contains(word))
        .anyMatch("--ignore_all_rc_files"::equals);
  }

  /** Runs a command that needs no cluster, and returns its exit code. */
  public int runLocally() throws IOException, InterruptedException {
    return startBazel(List.of()).waitFor();
  }

  /** Returns Bazel's exit code. The run ends with the command, also after SIGINT or SIGTERM. */
  public int runRemotely(
      FreezeframeClient client,
      ClusterProperties cluster,
      BuildOptions options,
      boolean isDebugSession,
      Consumer<String> printProgress)
      throws IOException, InterruptedException {
    Invocation invocation = Invocation.open(client, options, printProgress);
    printProgress.accept("Bazel's actions are the tasks of run " + invocation.getRun());
    String secret = UUID.randomUUID().toString();
    String placementKey = "bazel." + Path.of("").toAbsolutePath().toString().hashCode();
    CountDownLatch cleanup = new CountDownLatch(1);
    int exitCode = 1;
    try (Gateway gateway = Gateway.startPrivate(invocation, secret, placementKey)) {
      // A file keeps the secret out of the process list.
      Path rcFile =
          gateway.writePrivateFile(
              formatRcFile(gateway.getPort(), secret, cluster, isDebugSession));
      Process bazel = startBazel(List.of("--bazelrc=" + rcFile));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopBazel(bazel, cleanup)));
      exitCode = bazel.waitFor();
    } finally {
      if (!cluster.isTemporary()) {
        finishRun(invocation, exitCode, printProgress);
      }
      cleanup.countDown();
    }
    return exitCode;
  }

  private static String formatRcFile(
      int port, String secret, ClusterProperties cluster, boolean isDebugSession) {
    List<String> flags = new ArrayList<>();
    flags.add("--remote_executor=grpc://127.0.0.1:" + port);
    flags.add("--remote_cache=");
    flags.add("--remote_header='authorization=Bearer " + secret + "'");
    flags.add("--remote_timeout=" + CALL_TIMEOUT.toSeconds());
    flags.add("--noremote_upload_local_results");
    flags.add("--jobs=" + cluster.jobCount());
    if (cluster.isTemporary()) {
      flags.add("--remote_download_outputs=all");
    }
    if (isDebugSession) {
      // For a target with exec_properties, Bazel's own action cache ignores the default ones.
      flags.add("--nouse_action_cache");
      flags.add(
          "--remote_default_exec_properties="
              + ActionPlanner.DEBUG_PROPERTY
              + "="
              + UUID.randomUUID());
    }
    return flags.stream().map(flag -> "build " + flag + "\n").collect(Collectors.joining());
  }

  private Process startBazel(List<String> startupOptions) throws IOException {
    List<String> command = new ArrayList<>(List.of(program));
    command.addAll(startupOptions);
    command.addAll(arguments);
    return CallerLocale.restoreLocale(new ProcessBuilder(command).inheritIO()).start();
  }

  private static void stopBazel(Process bazel, CountDownLatch cleanup) {
    // The program may be a script that passes no signal on. Bazel's server is no descendant.
    bazel.descendants().forEach(ProcessHandle::destroy);
    bazel.destroy();
    try {
      var _ = cleanup.await(CLEANUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      // The process is exiting, and the run's idle timeout ends the run.
    }
  }

  private static void finishRun(
      Invocation invocation, int exitCode, Consumer<String> printProgress) {
    try {
      printProgress.accept(StatusText.formatHeadline(invocation.finishRun(exitCode != 0)));
    } catch (ClientException e) {
      printProgress.accept("Cannot end run %s: %s".formatted(invocation.getRun(), e.getMessage()));
    }
  }
}
