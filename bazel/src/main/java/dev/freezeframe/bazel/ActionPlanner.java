package dev.freezeframe.bazel;

import com.google.protobuf.ByteString;
import dev.freezeframe.bazel.wire.Reapi;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ShellQuoting;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.workflow.WorkflowPaths;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns an action into a task. The leader verifies the limits that apply to every task. */
final class ActionPlanner {
  /**
   * The platform property of a debug session. Its value is unique, so the client's caches keep the
   * session's results apart from those of every other build.
   */
  static final String DEBUG_PROPERTY = "freezeframe-debug-session";

  /** The names of the variables that a shell passes on unchanged. */
  private static final Pattern SHELL_VARIABLE =
      Pattern.compile("(?!(?:IFS|OPTIND|PPID|OLDPWD|SHLVL|_)$)[A-Za-z_][A-Za-z0-9_]*");

  private static final Pattern PLAIN_WORD = Pattern.compile("[\\w@%+=:,./-]+");

  private final Reapi.Action action;
  private final Reapi.Command command;
  private final Map<String, String> labels = new TreeMap<>();
  private final boolean isInDebugSession;

  ActionPlanner(Reapi.Action action, Reapi.Command command) {
    this.action = action;
    this.command = command;
    Reapi.Platform platform = action.hasPlatform() ? action.getPlatform() : command.getPlatform();
    for (Reapi.Platform.Property property : platform.getPropertiesList()) {
      if (labels.put(property.getName(), property.getValue()) != null) {
        throw Statuses.createInvalidArgument(
            "the platform property \"" + property.getName() + "\" has several values");
      }
    }
    this.isInDebugSession = labels.remove(DEBUG_PROPERTY) != null;
  }

  /** Returns the key under which a client finds a result without uploading the action. */
  static ByteString computeDigestKey(String instanceName, Digest actionDigest) {
    return computeKey(List.of(ByteString.copyFromUtf8(instanceName), actionDigest.toByteString()));
  }

  /** Returns the start of the name of an action's task, such as {@code //lib:core/CppCompile/}. */
  static String formatNamePrefix(Reapi.RequestMetadata metadata) {
    return Stream.of(metadata.getTargetId(), metadata.getActionMnemonic())
        .filter(component -> !component.isEmpty())
        .map(component -> component + "/")
        .collect(Collectors.joining());
  }

  /** Includes a key that is the same inside and outside a debug session. */
  List<ByteString> listCacheKeys(String instanceName, Digest actionDigest) {
    if (action.getDoNotCache()) {
      return List.of();
    }
    Reapi.Platform.Builder platform = Reapi.Platform.newBuilder();
    labels.forEach((name, value) -> platform.addPropertiesBuilder().setName(name).setValue(value));
    ByteString contentKey =
        computeKey(
            List.of(
                ByteString.copyFromUtf8(instanceName),
                action.toBuilder()
                    .clearCommandDigest()
                    .setPlatform(platform)
                    .build()
                    .toByteString(),
                command.toBuilder().clearPlatform().build().toByteString()));
    return isInDebugSession
        ? List.of(contentKey)
        : List.of(computeDigestKey(instanceName, actionDigest), contentKey);
  }

  private static ByteString computeKey(List<ByteString> fields) {
    MessageDigest hash = Digests.createHash();
    fields.forEach(field -> hash.update(Digests.computeDigest(field).getSha256().toByteArray()));
    return ByteString.copyFrom(hash.digest());
  }

  /** Returns the task without its inputs and cache keys. */
  TaskPlan.Builder planTask(String namePrefix) {
    if (command.getArgumentsCount() == 0) {
      throw Statuses.createInvalidArgument("the command has no arguments");
    }
    if (command.getOutputNodePropertiesCount() > 0) {
      throw Statuses.createInvalidArgument("output_node_properties are not supported");
    }
    String workingDirectory =
        command.getWorkingDirectory().isEmpty() ? "" : normalizePath(command.getWorkingDirectory());
    TaskPlan.Builder task = TaskPlan.newBuilder();
    task.getRequirementsBuilder().putAllLabels(labels);
    task.getRemoteActionBuilder()
        .setAcceptsChanges(isInDebugSession)
        .setWorkingDirectory(workingDirectory.equals(".") ? "" : workingDirectory);
    addCommand(task);
    addOutputs(task);
    addTimeout(task);
    return task.setName(namePrefix + chooseLastNameComponent(task));
  }

  private void addCommand(TaskPlan.Builder task) {
    List<String> words = new ArrayList<>();
    for (Reapi.Command.EnvironmentVariable variable : command.getEnvironmentVariablesList()) {
      if (SHELL_VARIABLE.matcher(variable.getName()).matches()) {
        task.putEnvironment(variable.getName(), variable.getValue());
      } else {
        words.add(variable.getName() + "=" + variable.getValue());
      }
    }
    if (!words.isEmpty()) {
      words.addAll(0, List.of("/usr/bin/env", "--"));
    }
    words.addAll(command.getArgumentsList());
    String directory = task.getRemoteAction().getWorkingDirectory();
    task.setCommand(
        (directory.isEmpty() ? "" : "cd " + quoteWord("./" + directory) + " && ")
            + words.stream()
                .map(ActionPlanner::quoteWord)
                .collect(Collectors.joining(" ", "exec ", "")));
  }

  private static String quoteWord(String word) {
    return PLAIN_WORD.matcher(word).matches() ? word : ShellQuoting.quoteWord(word);
  }

  private void addOutputs(TaskPlan.Builder task) {
    List<String> declared = new ArrayList<>(command.getOutputPathsList());
    if (declared.isEmpty()) {
      declared.addAll(command.getOutputFilesList());
      declared.addAll(command.getOutputDirectoriesList());
    }
    String directory = task.getRemoteAction().getWorkingDirectory();
    // A directory precedes the paths below it.
    Set<String> outermost = new HashSet<>();
    for (String output : new TreeSet<>(declared)) {
      if (output.equals(".") || !normalizePath(output).equals(output)) {
        throw Statuses.createInvalidArgument(
            "output \"" + output + "\" is not a normalized path below the working directory");
      }
      String path = directory.isEmpty() ? output : directory + "/" + output;
      if (WorkflowPaths.findEnclosing(path, outermost).isPresent()) {
        task.addNestedOutputs(path);
      } else {
        outermost.add(path);
        task.addOutputs(path);
      }
    }
  }

  private static String normalizePath(String path) {
    try {
      return WorkflowPaths.normalizePath(path);
    } catch (IllegalArgumentException e) {
      throw Statuses.createInvalidArgument(String.valueOf(e.getMessage()));
    }
  }

  private void addTimeout(TaskPlan.Builder task) {
    long seconds = action.getTimeout().getSeconds();
    int nanos = action.getTimeout().getNanos();
    if (seconds < 0 || nanos < 0 || seconds > Integer.MAX_VALUE) {
      throw Statuses.createInvalidArgument("the timeout of " + seconds + " s is out of range");
    }
    if (seconds > 0 || nanos > 0) {
      task.setTimeoutMs(TimeUnit.SECONDS.toMillis(seconds) + Math.ceilDiv(nanos, 1_000_000));
    }
  }

  /** Takes the last of the shortest file names, which is {@code main.o} and not {@code main.d}. */
  private static String chooseLastNameComponent(TaskPlan.Builder task) {
    return task.getOutputsList().stream()
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .min(Comparator.comparingInt(String::length).thenComparing(Comparator.reverseOrder()))
        .orElse("action");
  }
}
