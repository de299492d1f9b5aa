package dev.freezeframe.integration;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.fixture.CommandRunner;
import java.nio.file.Path;

/** The precondition of the tests that run a cluster as the user {@code nobody}. */
final class OrdinaryUser {
  private OrdinaryUser() {}

  static void assumeAvailable() {
    assumeTrue(System.getProperty("user.name").equals("root"), "all tests run as an ordinary user");
    Path launcher = CommandRunner.findRepositoryRoot().resolve("freezeframe");
    assumeTrue(
        CommandRunner.forProgram("runuser", "--user", "nobody", "--", "test", "-x", launcher)
                .run()
                .exitCode()
            == 0,
        "the user nobody cannot read this checkout");
  }
}
