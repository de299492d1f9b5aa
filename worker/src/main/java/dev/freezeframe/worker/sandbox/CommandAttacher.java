package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.ProcessTags;
import java.io.IOException;
import java.util.Optional;

/** Starts {@link AttachedCommand}s in the sandbox that {@code specification} describes. */
record CommandAttacher(
    SetupSpawner setupSpawner, ProcessTags tags, SandboxSpecification specification) {
  /** Starts {@code command} in the namespaces of {@code init}, or else in a new sandbox. */
  AttachedCommand startCommand(Optional<ChildProcess> init, String command, StandardStreams streams)
      throws IOException {
    SandboxSpecification attached = specification.withCommand(command);
    long tag = tags.allocateTag();
    try (SandboxSetup setup =
        init.isPresent()
            ? setupSpawner.joinSandbox(init.get(), attached, streams, tag)
            : setupSpawner.createSandbox(
                attached, streams, tag, Optional.empty(), Optional.empty())) {
      var attachedCommand = new AttachedCommand(setup.waitForResult(), tags, tag);
      setup.startCommand();
      return attachedCommand;
    } catch (IOException e) {
      tags.releaseTag(tag);
      throw e;
    }
  }
}
