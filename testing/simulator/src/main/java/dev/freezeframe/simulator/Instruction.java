package dev.freezeframe.simulator;

import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;

/** One step of a simulated task's program. A program that runs out of steps succeeds. */
sealed interface Instruction {
  /** Executes without calling the worker. */
  record Compute(Duration duration) implements Instruction {}

  /** Sends distinct messages in one call. */
  record Send(int receiver, int messageCount, int paddingBytes) implements Instruction {}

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
