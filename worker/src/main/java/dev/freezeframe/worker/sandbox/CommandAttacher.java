package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.ProcessTags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Starts {@link AttachedCommand}s in the sandbox that {@code specification} describes. Thread-safe.
 */
final class CommandAttacher {
  private final SetupSpawner setupSpawner;
  private final ProcessTags tags;
  private final SandboxSpecification specification;
  private final List<AttachedCommand> commands = new ArrayList<>();
  private boolean permitted = true;

  CommandAttacher(SetupSpawner setupSpawner, ProcessTags tags, SandboxSpecification specification) {
    this.setupSpawner = setupSpawner;
    this.tags = tags;
    this.specification = specification;
  }

  SandboxSpecification getSpecification() {
    return specification;
  }

  /** See {@link Sandbox#setAttachmentPermitted}. */
  synchronized void setPermitted(boolean permitted) {
    this.permitted = permitted;
    if (!permitted) {
      commands.forEach(AttachedCommand::kill);
    }
  }

  private synchronized boolean admitCommand(AttachedCommand command) {
    commands.removeIf(AttachedCommand::isClosed);
    return permitted && commands.add(command);
  }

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
      if (admitCommand(attachedCommand)) {
        setup.startCommand();
      } else {
        attachedCommand.kill();
      }
      return attachedCommand;
    } catch (IOException e) {
      tags.releaseTag(tag);
      throw e;
    }
  }
}
