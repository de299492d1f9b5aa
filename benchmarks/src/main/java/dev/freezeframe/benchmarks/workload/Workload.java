package dev.freezeframe.benchmarks.workload;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A generated workflow.
 *
 * <p>Live tasks run until they get a stop message, which spreads along a tree of channels. The
 * tree's root waits for {@link #GATE_TASK}, which sleeps until it is restarted with a command that
 * exits. Nothing has consumed anything from the gate, so that restart reruns no other task.
 */
public final class Workload {
  public static final String GATE_TASK = "gate";

  /** The CPU request of a task that mostly sleeps: one slot holds 100 of them. */
  static final double IDLE_CPU_COUNT = 0.01;

  private static final int STOP_TREE_FAN_OUT = 16;

  private final String name;
  private final Duration heartbeatInterval;
  private final List<GeneratedTask> tasks = new ArrayList<>();
  private final List<GeneratedTask> liveTasks = new ArrayList<>();

  Workload(String name, Duration heartbeatInterval) {
    this.name = name;
    this.heartbeatInterval = heartbeatInterval;
  }

  /** Returns all tasks but the gate, in index order. */
  public List<GeneratedTask> getTasks() {
    return Collections.unmodifiableList(tasks);
  }

  /** Returns the tasks that run until they are stopped. */
  public List<GeneratedTask> getLiveTasks() {
    return Collections.unmodifiableList(liveTasks);
  }

  public long sumOption(TaskOption option) {
    return tasks.stream().mapToLong(task -> task.getOption(option)).sum();
  }

  /** Writes the workflow into {@code directory}, which holds the {@link TaskProgram}. */
  public Path writeFile(Path directory) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode document = mapper.createObjectNode().put("name", name);
    ObjectNode definitions = document.putObject("tasks");
    for (GeneratedTask task : tasks) {
      task.setOption(TaskOption.TASK_COUNT, tasks.size());
      task.writeDefinition(definitions.putObject(task.getId()));
    }
    if (!liveTasks.isEmpty()) {
      definitions.withObjectProperty(tasks.getLast().getId()).putArray("needs").add(GATE_TASK);
      ObjectNode gate = definitions.putObject(GATE_TASK).put("run", "exec sleep infinity");
      gate.putObject("resources").put("cpus", IDLE_CPU_COUNT);
    }
    Path file = Files.createTempFile(directory, name, ".json");
    mapper.writeValue(file.toFile(), document);
    return file;
  }

  GeneratedTask addTask(String kind) {
    GeneratedTask task = new GeneratedTask(kind, tasks.size());
    task.setOption(TaskOption.HEARTBEAT_MS, heartbeatInterval.toMillis());
    tasks.add(task);
    return task;
  }

  /** Adds the live tasks and then the root of their stop tree, which must remain the last task. */
  List<GeneratedTask> addLiveTasks(int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      GeneratedTask task = addTask("live");
      task.setFlag(TaskOption.RUNS_UNTIL_STOP);
      task.setCpuCount(IDLE_CPU_COUNT);
      if (index > 0) {
        liveTasks.get((index - 1) / STOP_TREE_FAN_OUT).addChannel(ChannelKind.STOP, task);
      }
      liveTasks.add(task);
    }
    GeneratedTask root = addTask("stop");
    root.setCpuCount(IDLE_CPU_COUNT);
    root.addChannel(ChannelKind.STOP, liveTasks.getFirst());
    return getLiveTasks();
  }
}
