package dev.freezeframe.coordinator.storage;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.reuse.RunFiles;
import dev.freezeframe.coordinator.reuse.SavedEntry;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The overlay layers of one task of a Ninja build, topmost first: the outputs of its ancestors, the
 * sources that restarts have replaced, and the submitted directories. Free of I/O.
 */
final class LayerStack {
  /** A partition takes time in proportion to the plan, so it is computed once for each run. */
  private static final Map<TaskGraph, AncestorPartition> PARTITIONS =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** {@code identity} determines the files, without being as long as their list. */
  private record Layer(
      String identity, Function<InputHandles, Stream<InputHandle.Builder>> listInputs) {}

  private final RunView run;
  private final BuildWorkspace workspace;
  private final List<Layer> layers = new ArrayList<>();

  /** All dependencies of {@code task} must have succeeded. */
  LayerStack(RunView run, int task) {
    this.run = run;
    this.workspace = run.graph().getPlan().getSettings().getWorkspace();
    AncestorPartition partition = getPartition(run.graph());
    for (AncestorPartition.Part part : partition.listParts(task)) {
      layers.add(
          new Layer(
              identifyPart(part),
              handles ->
                  partition
                      .listTasks(part)
                      .boxed()
                      .flatMap(ancestor -> RunFiles.listChanges(run, ancestor))
                      .map(handles::createHandle)));
    }
    RunHeader header = run.header();
    if (header.getSourceOverridesCount() > 0) {
      layers.add(
          new Layer(
              header.getId() + " uploads " + header.getSourceBundlesCount(),
              handles -> SavedEntry.listOverrides(header).stream().map(handles::createHandle)));
    }

    layers.add(
        new Layer(
            identifyRoots(workspace),
            handles ->
                workspace.getRootsList().stream()
                    .map(root -> handles.createHandle(root, header.getSourceBundles(0)))));
  }

  static AncestorPartition getPartition(TaskGraph graph) {
    return PARTITIONS.computeIfAbsent(graph, _ -> new AncestorPartition(graph));
  }

  List<ByteString> listKeys() {
    return layers.stream().map(layer -> computeKey(layer.identity())).toList();
  }

  /** Returns the key of the bottom layer of every run with the roots of {@code workspace}. */
  static ByteString computeRootsKey(BuildWorkspace workspace) {
    return computeKey(identifyRoots(workspace));
  }

  private static ByteString computeKey(String identity) {
    return Digests.computeDigest(ByteString.copyFromUtf8(identity)).getSha256();
  }

  private static String identifyRoots(BuildWorkspace workspace) {
    Directory roots = Directory.newBuilder().addAllEntries(workspace.getRootsList()).build();
    return Digests.toHex(Digests.computeDigest(roots.toByteString()));
  }

  /** Refuses a {@code key} from an earlier graph, whose ancestors were divided differently. */
  LayerContent describeLayer(ByteString key, Map<WorkerId, WorkerState> workers) {
    int layerIndex = listKeys().indexOf(key);
    if (layerIndex < 0) {
      throw new RefusalException(
          RefusalException.Code.CONFLICT,
          "the graph has changed, and with it the attempt's layers");
    }
    InputHandles handles = new InputHandles(workers);
    LayerContent.Builder content = LayerContent.newBuilder();
    layers.get(layerIndex).listInputs().apply(handles).forEachOrdered(content::addInputs);
    return content.addAllWorkers(handles.listWorkers()).build();
  }

  /** A change of an ancestor gives a task a new attempt or view version. */
  private String identifyPart(AncestorPartition.Part part) {
    StringBuilder identity =
        new StringBuilder(run.header().getId())
            .append(" above ")
            .append(part.base())
            .append(part.extent());
    for (int task : part.heads()) {
      identity
          .append(' ')
          .append(task)
          .append('.')
          .append(run.tasks().get(task).getCurrent().getNumber())
          .append('.')
          .append(run.tasks().get(task).getViewVersion());
    }
    return identity.toString();
  }
}
