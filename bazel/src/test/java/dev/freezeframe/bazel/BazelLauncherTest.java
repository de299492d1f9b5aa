package dev.freezeframe.bazel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BazelLauncherTest {
  @Test
  void onlyTheFirstCommandWordDecidesWhetherItIsABuild() {
    assertThat(createLauncher("--output_base /base test //...").isBuild()).isTrue();
    assertThat(createLauncher("help build").isBuild()).isFalse();
    assertThat(createLauncher("--version").isBuild()).isFalse();
  }

  @Test
  void runNameHasNoOptionValues() {
    assertThat(
            createLauncher(
                    "--host_jvm_args=-Dkey=secret run --action_env TOKEN=secret :app @lib//a/... -- //secret")
                .formatRunName())
        .isEqualTo("bazel run :app @lib//a/...");
  }

  private static BazelLauncher createLauncher(String arguments) {
    return new BazelLauncher("bazel", List.of(arguments.split(" ")));
  }
}
