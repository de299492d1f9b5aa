package dev.freezeframe.benchmarks.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** One task of a {@link Workload}, which runs the task program. */
public final class GeneratedTask {
  private record Channel(ChannelKind kind, GeneratedTask receiver) {}

  private final int index;
  private final String id;
  private final Map<TaskOption, Long> options = new EnumMap<>(TaskOption.class);
  private final List<GeneratedTask> producers = new ArrayList<>();
  private final List<Channel> channels = new ArrayList<>();
  private double cpuCount = 1;
  private Optional<Duration> estimatedDuration = Optional.empty();

  GeneratedTask(String kind, int index) {
    this.index = index;
    this.id = kind + "/" + index;
  }

  public int getIndex() {
    return index;
  }

  public String getId() {
    return id;
  }

  public String getDataPath() {
    return "data/" + index;
  }

  public String getReportPath() {
    return "reports/" + index;
  }

  public long getOption(TaskOption option) {
    return options.getOrDefault(option, 0L);
  }

  /** Returns the tasks whose data this one reads. Each has a lower index. */
  public List<GeneratedTask> getProducers() {
    return Collections.unmodifiableList(producers);
  }

  public long sumInputBytes() {
    return producers.stream().mapToLong(task -> task.getOption(TaskOption.OUTPUT_BYTES)).sum();
  }

  void setEstimatedDuration(Duration duration) {
    estimatedDuration = Optional.of(duration);
  }

  void setOption(TaskOption option, long value) {
    options.put(option, value);
  }

  public void setFlag(TaskOption option) {
    setOption(option, 1);
  }

  void setOutputBytes(double byteCount) {
    setOption(
        TaskOption.OUTPUT_BYTES, Math.max(1, Math.round(byteCount / Long.BYTES)) * Long.BYTES);
  }

  void setCpuCount(double cpuCount) {
    this.cpuCount = cpuCount;
  }

  void addProducer(GeneratedTask producer) {
    producers.add(producer);
  }

  void addChannel(ChannelKind kind, GeneratedTask receiver) {
    channels.add(new Channel(kind, receiver));
    receiver.setFlag(TaskOption.RECEIVES);
  }

  void writeDefinition(ObjectNode definition, TaskProgram program, List<String> sourcePaths) {
    definition.put("run", formatCommand(program));
    ArrayNode inputs = definition.putArray("inputs");
    sourcePaths.forEach(inputs::add);
    producers.forEach(producer -> inputs.add(producer.getDataPath()));
    ArrayNode outputs = definition.putArray("outputs").add(getReportPath());
    if (getOption(TaskOption.OUTPUT_BYTES) > 0) {
      outputs.add(getDataPath());
    }
    ArrayNode receivers = definition.putArray("sends_to");
    channels.stream().map(channel -> channel.receiver().id).distinct().forEach(receivers::add);
    definition.putObject("resources").put("cpus", cpuCount);
    estimatedDuration.ifPresent(
        duration -> definition.put("estimated_duration", duration.toMillis() + "ms"));
  }

  String formatCommand(TaskProgram program) {
    StringBuilder command = new StringBuilder(program.command);
    options.forEach((option, value) -> command.append(formatArgument(option, value)));
    channels.forEach(
        channel -> command.append(formatArgument(channel.kind(), channel.receiver().id)));
    return command.toString();
  }

  private static String formatArgument(Enum<?> name, Object value) {
    return " " + name.name().toLowerCase(Locale.ROOT) + "=" + value;
  }
}
