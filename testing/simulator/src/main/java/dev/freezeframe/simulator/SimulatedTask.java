package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.channel.endpoint.Reply;
import dev.freezeframe.worker.channel.endpoint.Request;
import dev.freezeframe.worker.channel.endpoint.TaskConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * A task's process. It runs its program whenever it is not stopped, even if its worker is stalled.
 */
final class SimulatedTask implements TaskConnection {
  private static final int MAX_WAKE_UP_MS = 5;

  private enum State {
    NOT_STARTED,
    EXECUTING,
    STOPPED,
    GONE
  }

  private final Simulation simulation;
  private final SimulatedProcess worker;
  private final SimulatedAttempt attempt;
  private final Deque<Instruction> program = new ArrayDeque<>();
  private State state = State.NOT_STARTED;
  private Optional<Request> pendingRequest = Optional.empty();
  private boolean runnable;
  private boolean cooperative;
  private boolean timerArmed;
  private boolean disturbed;
  private int payloadCount;
  private int inputCount;
  private int inputHash;

  SimulatedTask(Simulation simulation, SimulatedProcess worker, SimulatedAttempt attempt) {
    this.simulation = simulation;
    this.worker = worker;
    this.attempt = attempt;
  }

  boolean isGone() {
    return state == State.GONE;
  }

  boolean isExecuting() {
    return state == State.EXECUTING;
  }

  /**
   * Returns whether a cooperative task is inside a blocking call, where its variables are exact.
   */
  boolean isAtSafepoint() {
    return !cooperative
        || state == State.GONE
        || pendingRequest.filter(Request::isGated).isPresent();
  }

  /** Creates the process, which executes nothing until it is resumed. */
  void loadProgram(List<Instruction> instructions) {
    program.addAll(instructions);
    runnable = true;
    enterState(State.STOPPED);
  }

  /** Returns false if there is no process. */
  boolean stop() {
    if (state == State.EXECUTING) {
      enterState(State.STOPPED);
      disturbed |= timerArmed;
    }
    return state == State.STOPPED;
  }

  /** A held call stops the task's clocks, which is a stop like any other. */
  void onCallHeld() {
    disturbed |= timerArmed;
  }

  void resume() {
    if (state == State.STOPPED) {
      enterState(State.EXECUTING);
      if (runnable) {
        runnable = false;
        wakeUpAfter(simulation.events.drawDuration(MAX_WAKE_UP_MS));
      }
    }
  }

  /** Returns false if there is no process. */
  boolean kill() {
    boolean existed = state == State.EXECUTING || state == State.STOPPED;
    state = State.GONE;
    return existed;
  }

  @Override
  public void sendReply(Reply reply) {
    simulation.events.writeTrace(attempt, "gets reply", reply);
    simulation.messageChecker.recordCall(attempt, pendingRequest.orElseThrow(), reply);
    cooperative |= pendingRequest.equals(Optional.of(new Request.Connect(true)));
    pendingRequest = Optional.empty();
    if (reply instanceof Reply.Messages batch) {
      for (Reply.Message message : batch.messages()) {
        inputCount++;
        inputHash = 31 * inputHash + message.payload().toStringUtf8().hashCode();
      }
    }
    Instruction current = program.getFirst();
    boolean repeats =
        current instanceof Instruction.Drain
            || current instanceof Instruction.Poll
            || current instanceof Instruction.ReceiveUntil;
    if (!repeats || reply == Reply.Status.END_OF_STREAM) {
      program.removeFirst();
    } else if (current instanceof Instruction.Poll poll && reply == Reply.Status.TIMEOUT) {
      program.addFirst(new Instruction.Compute(poll.interval()));
    }
    wakeUpAfter(simulation.events.drawDuration(MAX_WAKE_UP_MS));
  }

  private void enterState(State next) {
    simulation.events.writeTrace(attempt, "is", next);
    state = next;
  }

  private void wakeUpAfter(Duration delay) {
    simulation.events.schedule(
        delay,
        () -> {
          runnable = state == State.STOPPED;
          if (state == State.EXECUTING) {
            executeInstruction();
          }
        });
  }

  private void executeInstruction() {
    if (program.isEmpty()) {
      exitWith(Termination.Cause.SUCCESS);
      return;
    }
    switch (program.getFirst()) {
      case Instruction.Compute compute -> {
        program.removeFirst();
        wakeUpAfter(attempt.worker.getComputeDuration(compute.duration()));
      }
      case Instruction.Send send ->
          sendRequest(
              new Request.Send(
                  Workload.getTaskName(send.receiver()),
                  Stream.generate(() -> createPayload(send)).limit(send.messageCount()).toList()));
      case Instruction.Call call -> sendRequest(call.request());
      case Instruction.Drain drain ->
          sendRequest(new Request.Receive(drain.batchSize(), OptionalLong.empty()));
      case Instruction.ReceiveUntil until when inputCount < until.totalCount() ->
          sendRequest(new Request.Receive(1, OptionalLong.empty()));
      case Instruction.ReceiveUntil _ -> {
        program.removeFirst();
        wakeUpAfter(Duration.ZERO);
      }
      case Instruction.Poll _ -> sendRequest(new Request.Receive(1, OptionalLong.of(0)));
      case Instruction.Fail _ -> exitWith(Termination.Cause.EXIT_CODE);
      case Instruction.ArmTimer _ -> {
        timerArmed = true;
        program.removeFirst();
        wakeUpAfter(Duration.ZERO);
      }
    }
  }

  private void exitWith(Termination.Cause cause) {
    attempt.terminate(disturbed ? Termination.Cause.DISTURBED : cause);
  }

  private void sendRequest(Request request) {
    pendingRequest = Optional.of(request);
    worker.execute(
        () -> {
          simulation.events.writeTrace(attempt, "calls", request);
          attempt.timeouts.onCallStarted();
          attempt.endpoint.handleRequest(this, request);
        });
  }

  private ByteString createPayload(Instruction.Send send) {
    String origin =
        switch (send.content()) {
          case ATTEMPT -> attempt.toString();
          case INPUTS -> "task %d after %08x".formatted(attempt.id.getTask(), inputHash);
          case NOTHING -> "task " + attempt.id.getTask();
        };
    return ByteString.copyFromUtf8(
        origin + " message " + ++payloadCount + " ".repeat(send.paddingBytes()));
  }
}
