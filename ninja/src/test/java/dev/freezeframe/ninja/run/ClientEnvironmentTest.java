package dev.freezeframe.ninja.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.TaskPlan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientEnvironmentTest {
  private static final ClientEnvironment CLIENT =
      new ClientEnvironment(
          Map.of(
              "SOURCE_DATE_EPOCH",
              "7",
              "VERSION",
              "1.2",
              "TOKEN",
              "secret",
              "PATH",
              "/bin",
              "TMPDIR",
              "/var/tmp"));

  @Test
  void passesToolchainVariablesAndNamedOnes() {
    assertThat(CLIENT.createTaskEnvironment(Map.of("VERSION", ClientEnvironment.INHERITED_VALUE)))
        .isEqualTo(Map.of("SOURCE_DATE_EPOCH", "7", "VERSION", "1.2"));
  }

  @Test
  void refusesToInheritAnUnsetVariable() {
    Map<String, String> options = Map.of("UNSET", ClientEnvironment.INHERITED_VALUE);

    assertThatThrownBy(() -> CLIENT.createTaskEnvironment(options))
        .hasMessageContaining("--env UNSET has no value");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"echo $VERSION", "cc -DVERSION=${VERSION:-0}", "VERSION=$VERSION-dev make"})
  void refusesACommandThatWouldLoseAVariable(String command) {
    assertThatThrownBy(() -> checkCommand(command)).hasMessageContaining("--env VERSION");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo $SOURCE_DATE_EPOCH $PATH $UNSET ${TMPDIR:-/tmp}",
        "VERSION=3; echo $VERSION",
        "for VERSION in 1 2; do echo $VERSION; done"
      })
  void acceptsACommandThatSeesWhatItWouldUnderNinja(String command) {
    assertThatNoException().isThrownBy(() -> checkCommand(command));
  }

  private static void checkCommand(String command) {
    CLIENT.checkReferences(
        List.of(
            TaskPlan.newBuilder()
                .setCommand(command)
                .putAllEnvironment(CLIENT.createTaskEnvironment(Map.of()))
                .build()));
  }
}
