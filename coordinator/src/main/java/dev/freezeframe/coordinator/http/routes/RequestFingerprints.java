package dev.freezeframe.coordinator.http.routes;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Tells a repeated request from a different one with the same idempotency key or command ID. */
final class RequestFingerprints {
  private RequestFingerprints() {}

  /**
   * The plan names its sources by digest, so the ID of their upload is left out. So are the
   * toolchains, which depend on the workers that have answered the client.
   */
  static ByteString computeFingerprint(WorkflowPlan plan, RunCreated options, boolean noCache) {
    MessageDigest hash = Digests.createHash();
    hash.update(
        hashMessage(
            RunCreated.newBuilder()
                .setSettings(plan.getSettings().toBuilder().clearToolchains())
                .setIdleTimeoutMs(options.getIdleTimeoutMs())
                .setPaused(options.getPaused())
                .setFailurePolicy(options.getFailurePolicy())
                .addAllCoOwners(options.getCoOwnersList())
                .setPriority(options.getPriority())
                .build()));
    plan.getTasksList().parallelStream()
        .map(task -> plan.getSettings().hasWorkspace() ? removeToolchain(task) : task)
        .map(RequestFingerprints::hashMessage)
        .forEachOrdered(hash::update);
    if (noCache) {
      hash.update((byte) 1);
    }
    return ByteString.copyFrom(hash.digest());
  }

  /**
   * {@code command} must hold only what the client has asked for, and nothing of the run's state.
   */
  static long computeCommandFingerprint(MessageLite command) {
    return ByteBuffer.wrap(hashMessage(command)).getLong();
  }

  private static TaskPlan removeToolchain(TaskPlan task) {
    return task.toBuilder()
        .setRequirements(task.getRequirements().toBuilder().clearToolchainId())
        .build();
  }

  private static byte[] hashMessage(MessageLite message) {
    byte[] bytes = new byte[message.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.useDeterministicSerialization();
    try {
      message.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Digests.createHash().digest(bytes);
  }
}
