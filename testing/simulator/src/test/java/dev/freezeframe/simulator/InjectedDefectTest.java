package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PrefixRepeated;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.channel.endpoint.LogFormat;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the checkers can fail: each defect is caught as a violation of its own promise. */
final class InjectedDefectTest {
  private static final int MAX_SEED_COUNT = 200;

  enum Defect implements Interceptor {
    STOP_CONFIRMED_BEFORE_KERNEL(Property.P1_TRUTHFUL_FREEZE) {
      @Override
      public TaskExecution decorateExecution(TaskExecution execution) {
        return new ForwardingExecution(execution) {
          @Override
          public void stopProcesses(Runnable onStopped) {
            super.stopProcesses(() -> {});
            onStopped.run();
          }
        };
      }
    },
    FINAL_COUNTERS_OMIT_RECEIVED_MESSAGES(Property.P2_CONSISTENT_CUT) {
      @Override
      public LogRecord interceptProposal(LogRecord record) {
        LogRecord.Builder corrupt = record.toBuilder();
        if (record.hasAttemptFinished()) {
          corrupt
              .getAttemptFinishedBuilder()
              .getResultBuilder()
              .getEndpointBuilder()
              .clearInbound();
        }
        return corrupt.build();
      }
    },
    MESSAGES_LOSE_THEIR_EPOCH(Property.P2_CONSISTENT_CUT) {
      @Override
      public ChannelData interceptChannelData(ChannelData data) {
        ByteBuffer records = ByteBuffer.wrap(data.getRecords().toByteArray());
        for (int offset = 0;
            offset < records.limit();
            offset += LogFormat.getRecordBytes(records, offset)) {
          records.putLong(offset + Integer.BYTES, 0);
        }
        return data.toBuilder().setRecords(ByteString.copyFrom(records)).build();
      }
    },
    EXPECTED_EPOCH_IGNORED(Property.P3_MONOTONIC_EPOCHS) {
      @Override
      public LogRecord interceptProposal(LogRecord record) {
        return record.hasEpochCommand()
            ? record.toBuilder()
                .setEpochCommand(record.getEpochCommand().toBuilder().clearExpectedEpoch())
                .build()
            : record;
      }
    },
    MESSAGES_DUPLICATED(Property.P4_EXACTLY_ONCE) {
      @Override
      public ChannelData interceptChannelData(ChannelData data) {
        return data.toBuilder().setRecords(data.getRecords().concat(data.getRecords())).build();
      }
    },
    DIFFERENT_MESSAGES_REPORTED_AS_REPEATED(Property.P4_EXACTLY_ONCE) {
      @Override
      public LogRecord interceptProposal(LogRecord record) {
        AttemptId replay = record.getReplayAbandoned();
        PrefixRepeated.Builder repeated =
            PrefixRepeated.newBuilder().setSender(replay).setReceiver(replay.getTask() + 1);
        return record.hasReplayAbandoned()
            ? record.toBuilder().setPrefixRepeated(repeated).build()
            : record;
      }
    },
    MACHINE_IDS_MADE_UNIQUE(Property.P5_DURABLE_ARTIFACTS) {
      @Override
      public LogRecord interceptProposal(LogRecord record) {
        LogRecord.Builder corrupt = record.toBuilder();
        if (record.hasWorkerJoined()) {
          WorkerAddress.Builder address = corrupt.getWorkerJoinedBuilder().getAddressBuilder();
          address.setMachine(address.getWorker());
        }
        return corrupt.build();
      }
    },
    REAPED_BEFORE_PROCESSES_END(Property.P6_SUPERSEDED_OUTPUTS) {
      @Override
      public TaskExecution decorateExecution(TaskExecution execution) {
        return new ForwardingExecution(execution) {
          @Override
          public void destroySandbox(Runnable onReaped) {
            super.destroySandbox(() -> {});
            onReaped.run();
          }
        };
      }
    },
    CONSUMERS_REPORTED_AS_UNAFFECTED(Property.P6_SUPERSEDED_OUTPUTS) {
      @Override
      public LogRecord interceptProposal(LogRecord record) {
        LogRecord.Builder corrupt = record.toBuilder();
        if (record.getEpochCommand().hasRestart()) {
          RestartCommand.Builder restart = corrupt.getEpochCommandBuilder().getRestartBuilder();
          restart
              .getCutBuilder()
              .addUnconsumed(
                  Identifiers.createChannelEnds(restart.getTask(), restart.getTask() + 1));
        }
        return corrupt.build();
      }
    },
    SUCCESS_REPORTED_AS_LOSS(Property.NO_UNRELATED_RERUN) {
      @Override
      public TaskExecution decorateExecution(TaskExecution execution) {
        return new ForwardingExecution(execution) {
          @Override
          public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {
            super.saveResult(
                termination.toBuilder().setCause(Termination.Cause.LOST).build(), onSaved);
          }
        };
      }
    },
    THAW_IGNORED(Property.PROGRESS) {
      @Override
      public TaskExecution decorateExecution(TaskExecution execution) {
        return new ForwardingExecution(execution) {
          @Override
          public void thawProcesses() {}
        };
      }
    };

    private final Property violatedProperty;

    Defect(Property violatedProperty) {
      this.violatedProperty = violatedProperty;
    }
  }

  @ParameterizedTest
  @EnumSource
  void catchesDefect(Defect defect) {
    assertThat(
            LongStream.rangeClosed(1, MAX_SEED_COUNT)
                .filter(seed -> isCaught(defect, seed))
                .findFirst())
        .isPresent();
  }

  private static boolean isCaught(Defect defect, long seed) {
    return isCaught(defect, seed, new RandomScenario(seed, defect))
        || isCaught(defect, seed, new ReplayScenario(seed, defect));
  }

  private static boolean isCaught(Defect defect, long seed, SeededScenario scenario) {
    Throwable failure = catchThrowable(scenario::run);
    return failure != null
        && failure.getMessage().startsWith("seed " + seed + " ")
        && failure.getMessage().contains(defect.violatedProperty.name());
  }
}
