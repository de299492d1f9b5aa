package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Starts {@link AttachedCommand}s in the sandbox that {@code specification} describes. */
record CommandAttacher(
    SetupSpawner setupSpawner, ProcessTags tags, SandboxSpecification specification) {
  /** Starts {@code command} in the namespaces of {@code init}, or else in a new sandbox. */
  AttachedCommand startCommand(Optional<ChildProcess> init, String command, StandardStreams streams)
      throws IOException {
    SandboxSpecification attached = specification.withCommand(command);
    try (SandboxSetup setup =
        init.isPresent()
            ? setupSpawner.joinSandbox(init.get().getPid(), attached, streams)
            : setupSpawner.createSandbox(attached, streams, Optional.empty())) {
      long tag = tags.allocateTag();
      setup.getScript().getDescriptor().waitUntilReadable(Duration.ofNanos(Long.MAX_VALUE));
      SandboxSetup.Result result = setup.collectResult(tag, new ReadBuffer());
      var attachedCommand = new AttachedCommand(result, tags, tag);
      if (result.failure().isPresent()) {
        attachedCommand.close();
        throw new IOException(result.failure().get());
      }
      setup.openGate();
      return attachedCommand;
    }
  }
}
