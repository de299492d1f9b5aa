package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.ProcessTags;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Starts {@link AttachedCommand}s in the sandbox that {@code specification} describes. Thread-safe.
 */
final class CommandAttacher {
  /** Another sandbox's setup can hold a copy of the socket whose end shows a refusal. */
  private static final Duration LISTENER_TIMEOUT = Duration.ofSeconds(10);

  private final SetupSpawner setupSpawner;
  private final Optional<HandlerThreads> handlerThreads;
  private final ProcessTags tags;
  private final SandboxSpecification specification;
  private final List<AttachedCommand> commands = new ArrayList<>();
  private boolean permitted = true;

  /** {@code handlerThreads} is required for a command with a {@link SystemCallHandler}. */
  CommandAttacher(
      SetupSpawner setupSpawner,
      Optional<HandlerThreads> handlerThreads,
      ProcessTags tags,
      SandboxSpecification specification) {
    this.setupSpawner = setupSpawner;
    this.handlerThreads = handlerThreads;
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
  AttachedCommand startCommand(
      Optional<ChildProcess> init,
      String command,
      StandardStreams streams,
      Optional<SystemCallHandler> handler)
      throws IOException {
    SandboxSpecification attached = specification.withCommand(command);
    long tag = tags.allocateTag();
    CompletableFuture<Boolean> listenerReceived;
    SandboxSetup setup;
    try (var connection =
        handler.isPresent() ? handlerThreads.orElseThrow().startHandler(handler.get()) : null) {
      setup =
          init.isPresent()
              ? setupSpawner.joinSandbox(
                  init.get(), attached, streams, tag, Optional.ofNullable(connection))
              : setupSpawner.createSandbox(
                  attached,
                  setupSpawner.planMounts(attached),
                  streams,
                  tag,
                  Optional.empty(),
                  Optional.ofNullable(connection));
      listenerReceived =
          connection == null
              ? CompletableFuture.completedFuture(false)
              : connection.listenerReceived();
    } catch (IOException e) {
      tags.releaseTag(tag);
      throw e;
    }
    try (setup) {
      AttachedCommand attachedCommand;
      try {
        attachedCommand = new AttachedCommand(setup.waitForResult(), tags, tag);
      } catch (IOException e) {
        tags.releaseTag(tag);
        throw e;
      }
      reportRefusal(handler, listenerReceived, attachedCommand);
      if (admitCommand(attachedCommand)) {
        setup.startCommand();
      } else {
        attachedCommand.kill();
      }
      return attachedCommand;
    }
  }

  /** Closes {@code command} if it fails. */
  private static void reportRefusal(
      Optional<SystemCallHandler> handler,
      CompletableFuture<Boolean> listenerReceived,
      AttachedCommand command)
      throws IOException {
    try {
      if (handler.isPresent()
          && !listenerReceived
              .completeOnTimeout(false, LISTENER_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .join()) {
        handler.get().handleRefusal();
      }
    } catch (IOException e) {
      command.close();
      throw e;
    }
  }
}
