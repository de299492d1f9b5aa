package dev.freezeframe.simulator;

import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;

/** One step of a simulated task's program. A program that runs out of steps succeeds. */
sealed interface Instruction {
  /** Executes without calling the worker. */
  record Compute(Duration duration) implements Instruction {}

  /** What a payload depends on, besides its task and its number. */
  enum Content {
    /** The attempt, so that no replay repeats it. */
    ATTEMPT,
    /** The messages that the attempt has received, and their order. */
    INPUTS,
    NOTHING
  }

  /** Sends distinct messages in one call. */
  record Send(int receiver, int messageCount, int paddingBytes, Content content)
      implements Instruction {
    Send(int receiver, int messageCount, int paddingBytes) {
      this(receiver, messageCount, paddingBytes, Content.ATTEMPT);
    }
  }

  /** Receives single messages until the attempt has received {@code totalCount}. */
  record ReceiveUntil(int totalCount) implements Instruction {}

  /** Makes any other call of the task API. */
  record Call(Request request) implements Instruction {}

  /** Receives until the end of the stream. */
  record Drain(int batchSize) implements Instruction {}

  /** Receives until the end of the stream without blocking, and computes between the calls. */
  record Poll(Duration interval) implements Instruction {}

  /** Exits with a failure. */
  record Fail() implements Instruction {}

  /** From here on, a stop disturbs the attempt. */
  record ArmTimer() implements Instruction {}
}
