package dev.freezeframe.integration;

import dev.freezeframe.task.Safepoints;
import dev.freezeframe.task.Task;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * A Java task that prints a line and then waits. Its arguments are {@code input SECONDS} for the
 * end of standard input, {@code message}, or {@code safepoints FILE} for that file to exist.
 */
final class WaitingTask {
  private WaitingTask() {}

  public static void main(String[] arguments) throws InterruptedException {
    switch (arguments[0]) {
      case "input" -> System.exit(waitForInput(Integer.parseInt(arguments[1])) ? 0 : 1);
      case "message" -> waitForMessage();
      default -> passSafepoints(Path.of(arguments[1]));
    }
  }

  private static boolean waitForInput(int timeoutSeconds) throws InterruptedException {
    var ended = new CountDownLatch(1);
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                System.in.readAllBytes();
                ended.countDown();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    System.out.println("ready");
    return ended.await(timeoutSeconds, TimeUnit.SECONDS);
  }

  private static void waitForMessage() {
    try (Task task = Task.connect()) {
      // The first call loads classes, during which a stop would find the task outside the call.
      var _ = task.receive().orElseThrow();
      System.out.println("ready");
      var _ = task.receive().orElseThrow();
    }
  }

  private static void passSafepoints(Path gate) throws InterruptedException {
    try (Task task = Task.connect(Safepoints.COOPERATIVE)) {
      task.safepoint("start");
      System.out.println("ready");
      while (!Files.exists(gate)) {
        Thread.sleep(50);
        task.safepoint("loop");
      }
    }
  }
}
