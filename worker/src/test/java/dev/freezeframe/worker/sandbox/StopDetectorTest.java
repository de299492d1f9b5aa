package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs a {@link StopDetector} in a JVM of its own, which can be stopped. */
class StopDetectorTest {
  /** Prints the detector's verdict on a delay, and then on a stop. */
  static final class Subject {
    private Subject() {}

    public static void main(String[] arguments) throws Exception {
      try (var detector = new StopDetector()) {
        waitUntil(() -> !detector.wasStoppedSinceLastCall());
        System.gc();
        Thread.sleep(100);
        System.out.println(detector.wasStoppedSinceLastCall());
        String script =
            "kill -STOP $PPID; until grep -q 'State:.T' /proc/$PPID/status; do sleep 0.01; done; kill -CONT $PPID";
        new ProcessBuilder("sh", "-c", script).start().waitFor();
        System.out.println(detector.wasStoppedSinceLastCall());
      }
    }
  }

  @Test
  void onlyAStopOfTheProcessCounts() throws Exception {
    Process subject =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Subject.class.getName())
            .start();

    assertThat(subject.inputReader().lines().toList()).containsExactly("false", "true");
  }
}
