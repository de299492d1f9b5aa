package dev.freezeframe.client;

import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.profile.MachineProfile;
import dev.freezeframe.api.profile.RunProfile;
import dev.freezeframe.api.task.AttemptDiff;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads the tasks, channels and messages of a run's cut, and the run's profile. */
public final class InspectionClient {
  /** The coordinator waits this long at most for workers that do not answer. */
  private static final Duration SERVER_WAIT = Duration.ofSeconds(60);

  private final ClusterConnection connection;

  public InspectionClient(ClusterConnection connection) {
    this.connection = connection;
  }

  public TaskInspection inspectTask(String run, String task) {
    return connection.send(
        createCall(run, "inspect").withQuery("task", task), TaskInspection.class);
  }

  /** A null argument has the default that {@code GET /diff} describes. */
  public AttemptDiff compareAttempts(
      String run,
      String task,
      @Nullable Integer attempt,
      @Nullable String baseRun,
      @Nullable Integer baseAttempt) {
    return connection.send(
        createCall(run, "diff")
            .withQuery("task", task)
            .withQuery("attempt", attempt)
            .withQuery("base_run", baseRun)
            .withQuery("base_attempt", baseAttempt),
        AttemptDiff.class);
  }

  /** Lists the channels from and to {@code task}, or all channels if it is null. */
  public ChannelList listChannels(String run, @Nullable String task) {
    return connection.send(createCall(run, "channels").withQuery("task", task), ChannelList.class);
  }

  /**
   * Returns up to {@code limit} messages in flight whose sequence exceeds {@code afterSequence}.
   *
   * @param epoch the epoch of the previous page, so that pages of different cuts are never mixed
   */
  public MessagePage listMessages(
      String run,
      String sender,
      String receiver,
      long afterSequence,
      int limit,
      @Nullable Long epoch) {
    ApiCall call =
        createCall(run, "messages")
            .withQuery("sender", sender)
            .withQuery("receiver", receiver)
            .withQuery("after", afterSequence)
            .withQuery("limit", limit)
            .withQuery("epoch", epoch);
    return connection.send(call, MessagePage.class);
  }

  /** Copies the whole cut to {@code output} as one JSON document. */
  public void writeSnapshot(String run, OutputStream output) throws IOException {
    try (ResponseStream snapshot = connection.openStream(createCall(run, "snapshot"))) {
      snapshot.transferTo(output);
    }
  }

  public RunProfile getProfile(String run, boolean includesTimeline) {
    return connection.send(
        createCall(run, "profile").withQuery("timeline", includesTimeline), RunProfile.class);
  }

  public MachineProfile getMachineProfile(String run) {
    return connection.send(createCall(run, "machine-profile"), MachineProfile.class);
  }

  /** Copies the profile to {@code output} in Chrome's trace event format. */
  public void writeTrace(String run, OutputStream output) throws IOException {
    try (ResponseStream trace = connection.openStream(createCall(run, "trace"))) {
      trace.transferTo(output);
    }
  }

  private static ApiCall createCall(String run, String resource) {
    return ApiCall.get("/v1/runs/{run}/" + resource, run).withServerWait(SERVER_WAIT);
  }
}
