package dev.freezeframe.cli.ui;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.cli.command.ClientCommand;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import java.io.IOException;
import java.net.BindException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe ui}. */
@Command(description = "Open the web page, and keep it connected until interrupted.")
public final class UiCommand extends ClientCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "RUN",
      description = "The run to show. Default: the newest.")
  private @Nullable String run;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The loopback port to listen on. Default: a free one.")
  private int port;

  @Option(names = "--no-browser", description = "Only print the URL.")
  private boolean noBrowser;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output)
      throws IOException, InterruptedException {
    // A wrong token or run is reported in the terminal, with its exit code.
    Object _ = run == null ? client.listRuns() : client.getStatus(run);
    try (BrowserProxy proxy = startProxy(client)) {
      String url =
          proxy.getPageUri() + (run == null ? "" : "#run=" + URLEncoder.encode(run, UTF_8));
      output.printResult(Map.of("url", url), () -> List.of(url));
      output.printProgress(
          "Whoever has this URL on this machine can debug as you. Press Ctrl-C to stop.");
      if (!noBrowser && !output.isJson()) {
        openBrowser(url, output);
      }
      Thread.sleep(Long.MAX_VALUE);
    }
    return ExitCode.SUCCESS;
  }

  private BrowserProxy startProxy(FreezeframeClient client) throws IOException {
    try {
      return new BrowserProxy(client.getConnection(), port);
    } catch (BindException | IllegalArgumentException e) {
      throw CommandException.forInvalidInput(
          "cannot listen on --port " + port + ": " + e.getMessage());
    }
  }

  /** Passes the URL in a private file, since every user of the machine can read a command line. */
  private static void openBrowser(String url, Output output) {
    boolean macOs = System.getProperty("os.name", "").startsWith("Mac");
    if (!macOs && System.getenv("DISPLAY") == null && System.getenv("WAYLAND_DISPLAY") == null) {
      return;
    }
    try {
      Path redirectFile = Files.createTempFile("freezeframe-ui", ".html");
      redirectFile.toFile().deleteOnExit();
      Files.writeString(
          redirectFile,
          "<!doctype html><meta http-equiv=\"refresh\" content=\"0;url=" + url + "\">");
      new ProcessBuilder(macOs ? "open" : "xdg-open", redirectFile.toString())
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      output.printProgress("Cannot start a browser: " + e.getMessage());
    }
  }
}
