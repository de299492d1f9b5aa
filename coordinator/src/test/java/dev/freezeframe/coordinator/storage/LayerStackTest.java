package dev.freezeframe.coordinator.storage;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.applier.ScriptedLog;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.RunCreated;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LayerStackTest {
  private static final int APP = 2;

  @Test
  void keyFromAnEarlierGraphNeverGetsAnotherLayersContent() {
    ScriptedLog log = new ScriptedLog();
    RunCreated.Builder created = RunCreated.newBuilder();
    created.getSettingsBuilder().getWorkspaceBuilder().setBuildDirectory("/build");
    Run run =
        log.createRun(
            created,
            createTask("version.h"),
            createTask("headers").addDependencies(0),
            createTask("app").addDependencies(1));
    log.executeTask(0, log.createSuccess("version.h"));
    log.executeTask(1, log.createSuccess("headers"));
    LayerStack earlier = new LayerStack(run.createView(), APP);
    ByteString key = earlier.listKeys().getFirst();
    assertThat(earlier.describeLayer(key, Map.of()).getInputsCount()).isEqualTo(2);

    // So many dependents give version.h a layer of its own.
    IntStream.range(0, 8)
        .forEach(index -> run.appendTask(createTask("test" + index).addDependencies(0).build()));

    LayerStack later = new LayerStack(run.createView(), APP);
    assertThat(later.describeLayer(later.listKeys().getFirst(), Map.of()).getInputsCount())
        .isEqualTo(1);
    assertThatThrownBy(() -> later.describeLayer(key, Map.of()))
        .isInstanceOf(RefusalException.class);
  }
}
