package dev.freezeframe.api.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The body of a pause, resume, restart or step.
 *
 * @param expectedEpoch without it the command uses the current epoch, unless another user has
 *     paused the run
 * @param shownHitCount resume and step only: the command is refused if the run has more hits
 * @param commandId a repeated ID takes effect once
 * @param timeoutMs how long the reply waits for the command's effect
 * @param ttlMs pause only: the run is resumed after this long
 * @param task restart and step only
 * @param glob restart only: selects tasks, in place of {@code task}
 * @param lost restart only: selects the lost tasks, or those among {@code glob}
 * @param command restart only: replaces the task's command
 * @param env restart only: added to the task's environment
 * @param sources restart only: the ID of an upload of replacement source files
 * @param localCopies restart only: the real paths of the client's files that have the content of
 *     {@code sources}
 * @param inputs restart only: sources or other tasks' outputs that are added to the task's inputs
 * @param uploadedInputs restart only: the entries of {@code sources} that replace nothing, and are
 *     only {@code inputs}. They may be directories.
 * @param rerunConsumers restart only: consumers execute even if their inputs are identical
 * @param dryRun restart only: reports what would be superseded and changes nothing
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record CommandRequest(
    @Nullable Long expectedEpoch,
    @Nullable Integer shownHitCount,
    @Nullable String commandId,
    @Nullable Long timeoutMs,
    @Nullable String reason,
    @Nullable Long ttlMs,
    @Nullable String task,
    @Nullable String glob,
    @Nullable Boolean lost,
    @Nullable String command,
    @Nullable Map<String, String> env,
    @Nullable String sources,
    @Nullable List<String> localCopies,
    @Nullable List<String> inputs,
    @Nullable List<String> uploadedInputs,
    @Nullable Boolean rerunConsumers,
    @Nullable Boolean dryRun) {
  public static final Duration DEFAULT_PAUSE_TIMEOUT = Duration.ofSeconds(1);
  public static final Duration DEFAULT_RESTART_TIMEOUT = Duration.ofMinutes(1);

  /** Returns a builder with a random command ID, which makes the request safe to retry. */
  public static Builder newBuilder() {
    return new Builder();
  }

  /** Builds a request. A null argument leaves the field unset. */
  public static final class Builder {
    private @Nullable Long expectedEpoch;
    private @Nullable Integer shownHitCount;
    private String commandId = UUID.randomUUID().toString();
    private @Nullable Long timeoutMs;
    private @Nullable String reason;
    private @Nullable Long ttlMs;
    private @Nullable String task;
    private @Nullable String glob;
    private @Nullable Boolean lost;
    private @Nullable String command;
    private @Nullable Map<String, String> env;
    private @Nullable String sources;
    private @Nullable List<String> localCopies;
    private @Nullable List<String> inputs;
    private @Nullable List<String> uploadedInputs;
    private @Nullable Boolean rerunConsumers;
    private @Nullable Boolean dryRun;

    private Builder() {}

    public Builder setExpectedEpoch(@Nullable Long expectedEpoch) {
      this.expectedEpoch = expectedEpoch;
      return this;
    }

    public Builder setShownHitCount(int shownHitCount) {
      this.shownHitCount = shownHitCount;
      return this;
    }

    public Builder setCommandId(String commandId) {
      this.commandId = commandId;
      return this;
    }

    public Builder setTimeout(@Nullable Duration timeout) {
      this.timeoutMs = timeout == null ? null : timeout.toMillis();
      return this;
    }

    public Builder setReason(@Nullable String reason) {
      this.reason = reason;
      return this;
    }

    public Builder setTtl(@Nullable Duration ttl) {
      this.ttlMs = ttl == null ? null : ttl.toMillis();
      return this;
    }

    public Builder setTask(String task) {
      this.task = task;
      return this;
    }

    public Builder setSelection(String glob, boolean lost) {
      this.glob = glob;
      this.lost = lost ? true : null;
      return this;
    }

    public Builder setCommand(@Nullable String command) {
      this.command = command;
      return this;
    }

    public Builder setEnv(Map<String, String> env) {
      this.env = Map.copyOf(env);
      return this;
    }

    public Builder setSources(@Nullable String uploadId) {
      this.sources = uploadId;
      return this;
    }

    public Builder setLocalCopies(List<String> realPaths) {
      this.localCopies = realPaths.isEmpty() ? null : List.copyOf(realPaths);
      return this;
    }

    public Builder setInputs(List<String> inputs) {
      this.inputs = inputs.isEmpty() ? null : List.copyOf(inputs);
      return this;
    }

    public Builder setUploadedInputs(List<String> paths) {
      this.uploadedInputs = paths.isEmpty() ? null : List.copyOf(paths);
      return this;
    }

    public Builder setRerunConsumers(boolean rerunConsumers) {
      this.rerunConsumers = rerunConsumers ? true : null;
      return this;
    }

    public Builder setDryRun(boolean dryRun) {
      this.dryRun = dryRun;
      return this;
    }

    public CommandRequest build() {
      return new CommandRequest(
          expectedEpoch,
          shownHitCount,
          commandId,
          timeoutMs,
          reason,
          ttlMs,
          task,
          glob,
          lost,
          command,
          env,
          sources,
          localCopies,
          inputs,
          uploadedInputs,
          rerunConsumers,
          dryRun);
    }
  }
}
