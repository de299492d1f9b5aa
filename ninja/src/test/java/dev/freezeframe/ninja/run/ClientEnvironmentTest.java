package dev.freezeframe.ninja.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.TaskPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientEnvironmentTest {
  private static final ClientEnvironment CLIENT =
      new ClientEnvironment(
          Map.of(
              "SOURCE_DATE_EPOCH",
              "7",
              "VERSION",
              "1.2",
              "HOME",
              "/home/user",
              "TOKEN",
              "secret",
              "PATH",
              "/bin",
              "TMPDIR",
              "/var/tmp"));

  @TempDir Path buildDirectory;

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sh -e script >out | echo ${VERSION:-0}
          true && cd sub && /usr/bin/bash "../script" | echo $VERSION
          env OTHER=1 ./script | #!/bin/sh\\necho $VERSION
          ./script | #!/usr/bin/env python3\\nprint(os.environ.get("VERSION"))
          python3.11 script | print(os.getenv("VERSION"))
          python3 script | os.environ["VERSION"] = os.environ["VERSION"] + "-dev"
          python3 script | print(os.environ["VERSION"] == "3")
          cmake -P script | set(ENV{VERSION} $ENV{VERSION}-dev)
          perl -w script | print $ENV{VERSION}
          cmake -DA=1 -P script | message($ENV{VERSION})
          """)
  void refusesAScriptThatWouldLoseAVariable(String command, String script) throws IOException {
    writeScript(script);

    assertThatThrownBy(() -> checkCommand(command))
        .hasMessageContainingAll(buildDirectory.resolve("script").toString(), "--env VERSION");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cp ./script out | #!/bin/sh\\necho $VERSION
          VERSION=3 sh script | echo $VERSION
          sh script | VERSION=3; echo $VERSION $HOME $SOURCE_DATE_EPOCH $UNSET
          sh script | # echo $VERSION
          cmake -P script | message(${VERSION})
          python3 script | os.environ["VERSION"] = "3"
          perl script | $ENV{VERSION} = 3
          cmake -P script | set(ENV{VERSION} 3)
          sh missing | echo $VERSION
          """)
  void acceptsAScriptThatSeesWhatItWouldUnderNinja(String command, String script)
      throws IOException {
    writeScript(script);

    assertThatNoException().isThrownBy(() -> checkCommand(command));
  }

  private void writeScript(String script) throws IOException {
    Files.writeString(buildDirectory.resolve("script"), script.translateEscapes());
  }

  private void checkCommand(String command) {
    CLIENT.checkReferences(
        List.of(
            TaskPlan.newBuilder()
                .setCommand(command)
                .putAllEnvironment(CLIENT.createTaskEnvironment(Map.of()))
                .build()),
        buildDirectory);
  }
}
