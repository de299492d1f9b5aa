package dev.freezeframe.coordinator.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunFilesTest {
  private static final int TASK_COUNT = 7;
  private static final List<String> NAMES = List.of("a", "b");

  private static final BundleReader NO_BUNDLES =
      _ ->
          (_, _) -> {
            throw new IOException("every directory is inline");
          };

  /** The index holds the versions of all tasks at once, and is updated as results are replaced. */
  @Test
  void viewEqualsTheChangesOfTheAncestorsAppliedInOrder() throws IOException {
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      FileEntry root = createTree(random, 3).setPath("/build").build();
      TaskGraph graph = createGraph(random, root);
      RunFiles files = new RunFiles(createRun(random, graph), NO_BUNDLES);
      RunView run = createRun(random, graph);
      files.update(run, NO_BUNDLES);
      for (int task = 0; task < TASK_COUNT; task++) {
        FileView expected = applyAncestors(run, task, root);
        FileView actual = files.createView(task);
        for (String path : listPaths("/build", 3)) {
          assertThat(Observations.observePath(actual, path, Observation.Kind.LISTING))
              .as("seed %d, task %d", seed, task)
              .isEqualTo(Observations.observePath(expected, path, Observation.Kind.LISTING));
        }
      }
    }
  }

  private static FileView applyAncestors(RunView run, int task, FileEntry root) {
    ChangedView view =
        new ChangedView(
            new TreeView(List.of(root), NO_BUNDLES.openBundle(SavedBundle.getDefaultInstance())));
    run.graph()
        .sortTopologically(run.graph().findAncestors(IntStream.of(task)).stream())
        .boxed()
        .flatMap(ancestor -> RunFiles.listChanges(run, ancestor))
        .forEach(
            change ->
                view.applyChange(
                    change.entry().toBuilder().setPath("/build/" + change.path()).build()));
    return view;
  }

  /** Dependencies have higher indexes, as those that a run has gained can. */
  private static TaskGraph createGraph(Random random, FileEntry root) {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    plan.getSettingsBuilder().getWorkspaceBuilder().setBuildDirectory("/build").addRoots(root);
    for (int task = 0; task < TASK_COUNT; task++) {
      plan.addTasksBuilder()
          .setName("task-" + task)
          .addAllDependencies(
              IntStream.range(task + 1, TASK_COUNT)
                  .filter(_ -> random.nextBoolean())
                  .boxed()
                  .toList());
    }
    return new TaskGraph(plan.build());
  }

  private static RunView createRun(Random random, TaskGraph graph) {
    List<String> paths = listPaths("", 3).stream().skip(1).map(path -> path.substring(1)).toList();
    List<TaskState> tasks = new ArrayList<>();
    for (int task = 0; task < TASK_COUNT; task++) {
      TaskState.Builder state = TaskState.newBuilder().setPhase(TaskState.Phase.SUCCEEDED);
      Bundle.Builder bundle =
          state.getCurrentBuilder().getResultBuilder().getSavedBuilder().getBundleBuilder();
      String path = paths.get(random.nextInt(paths.size()));
      if (random.nextBoolean()) {
        if (path.contains("/")) {
          // A task can delete only from a directory that it has.
          bundle
              .addEntriesBuilder()
              .setPath(path.substring(0, path.lastIndexOf('/')))
              .setDirectory(Digest.getDefaultInstance());
        }
        bundle.addEntriesBuilder().setPath(path).setDeleted(true);
        path += "/a";
      }
      if (random.nextInt(4) > 0) {
        bundle.addEntries(createTree(random, 0).setPath(path));
      }
      tasks.add(state.build());
    }
    return new RunView(RunHeader.getDefaultInstance(), graph, tasks, List.of());
  }

  private static FileEntry.Builder createTree(Random random, int depth) {
    FileEntry.Builder entry = FileEntry.newBuilder();
    int kind = depth == 3 ? 2 : random.nextInt(4);
    if (kind == 0) {
      return entry.setFile(
          Digests.computeDigest(ByteString.copyFromUtf8("content " + random.nextInt())));
    }
    if (kind == 1) {
      return entry.setSymlinkTarget("target " + random.nextInt());
    }
    Directory.Builder directory = Directory.newBuilder();
    for (String name : NAMES) {
      if (depth > 0 && random.nextInt(4) > 0) {
        directory.addEntries(createTree(random, depth - 1).setPath(name));
      }
    }
    ByteString content = directory.build().toByteString();
    return entry.setDirectory(Digests.computeDigest(content)).setInlineContent(content);
  }

  private static List<String> listPaths(String directory, int depth) {
    List<String> paths = new ArrayList<>(List.of(directory));
    if (depth > 0) {
      NAMES.forEach(name -> paths.addAll(listPaths(directory + "/" + name, depth - 1)));
    }
    return paths;
  }
}
