package dev.freezeframe.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.transport.config.NodeDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandTest {
  @Test
  void uncaughtExceptionHaltsTheNode(@TempDir Path directory) throws Exception {
    Path logFile = directory.resolve("node.log");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FailingNode.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      assertThat(node.waitFor(Duration.ofSeconds(90))).isTrue();
      assertThat(node.exitValue()).isEqualTo(70);
      assertThat(logFile).content().contains("disk-monitor", "the step failed");
    } finally {
      node.destroyForcibly();
    }
  }

  static final class FailingNode extends NodeCommand {
    public static void main(String[] arguments) throws IOException, InterruptedException {
      var node = new FailingNode();
      node.root = Path.of(arguments[0]);
      node.executeCommand(/* context= */ null);
    }

    @Override
    Runnable startNode(NodeDirectory directory) {
      var loop =
          new BackgroundLoop(
              Thread.ofVirtual().name("disk-monitor"),
              () -> {
                throw new IllegalStateException("the step failed");
              });
      loop.start();
      return loop::close;
    }
  }
}
