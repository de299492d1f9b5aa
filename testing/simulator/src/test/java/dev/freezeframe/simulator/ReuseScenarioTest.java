package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.TaskPlan;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ReuseScenarioTest {
  private static final int SEED_COUNT = 200;

  /** Each is caught as a violation of its own property, which shows that the check can fail. */
  enum Defect implements Interceptor {
    CHANGED_RESULT_RESTORED(Property.REUSED_RESULTS_ARE_VALID) {
      @Override
      void corruptRecord(LogRecord.Builder record) {
        // Only the paths of a workflow are relative, and its compared results are all stale ones.
        if (record.getVerdict().getDecided().getReason().matches("output-\\d+ has changed")
            && record.getVerdict().getViewVersion() > 0) {
          record.getVerdictBuilder().getDecidedBuilder().setDecision(Explanation.Decision.RESTORED);
        }
      }
    },
    CACHE_RETURNS_OTHER_OUTPUTS(Property.REUSED_RESULTS_ARE_VALID) {
      @Override
      void corruptRecord(LogRecord.Builder record) {
        if (record.getVerdict().hasCachedResult()) {
          Bundle.Builder bundle =
              record
                  .getVerdictBuilder()
                  .getCachedResultBuilder()
                  .getSavedBuilder()
                  .getBundleBuilder();
          bundle.setEntries(
              0, SimulatedFiles.createEntry(bundle.getEntries(0).getPath(), "content 0"));
        }
      }
    },
    REPLACED_SOURCE_HAS_NO_READERS(Property.REUSED_RESULTS_ARE_VALID) {
      @Override
      void corruptRecord(LogRecord.Builder record) {
        if (record.getEpochCommand().getRestart().hasSources()) {
          record.getEpochCommandBuilder().getRestartBuilder().getSourcesBuilder().clearReaders();
        }
      }
    },
    IDENTICAL_RESULT_DISCARDED(Property.NO_UNRELATED_RERUN) {
      @Override
      void corruptRecord(LogRecord.Builder record) {
        if (record.getVerdict().getDecided().getDecision() == Explanation.Decision.RESTORED) {
          record.getVerdictBuilder().getDecidedBuilder().setDecision(Explanation.Decision.EXECUTED);
        }
      }
    },
    RERUN_CONSUMERS_IGNORED(Property.P6_SUPERSEDED_OUTPUTS) {
      @Override
      void corruptRecord(LogRecord.Builder record) {
        if (record.getEpochCommand().hasRestart()) {
          record.getEpochCommandBuilder().getRestartBuilder().clearRerunConsumers();
        }
      }
    },
    DECLARED_DEPENDENCY_DROPPED(Property.DEPENDENCIES_ARE_KEPT) {
      @Override
      void corruptRecord(LogRecord.Builder record) {
        if (record.hasTasksStaged()) {
          record.getTasksStagedBuilder().getTasksBuilderList().stream()
              .filter(task -> !task.hasEdge() && task.getArtifactInputsCount() == 0)
              .forEach(TaskPlan.Builder::clearDependencies);
        }
      }
    },
    DYNDEP_FILE_IGNORED(Property.DEPENDENCIES_ARE_KEPT) {
      @Override
      void corruptRecord(LogRecord.Builder record) {
        if (record.hasTasksStaged()) {
          record.getTasksStagedBuilder().getTasksBuilderList().stream()
              .filter(TaskPlan.Builder::hasEdge)
              .forEach(task -> task.getEdgeBuilder().clearDyndep());
        }
      }
    },
    CONFLICTING_WRITES_IGNORED(Property.WRITES_ARE_ORDERED) {
      @Override
      void corruptRecord(LogRecord.Builder record) {
        if (record.hasRunCreated()) {
          record.getRunCreatedBuilder().clearOrdersConflictingWrites();
        }
      }
    };

    private final Property violatedProperty;

    Defect(Property violatedProperty) {
      this.violatedProperty = violatedProperty;
    }

    abstract void corruptRecord(LogRecord.Builder record);

    @Override
    public LogRecord interceptProposal(LogRecord record) {
      LogRecord.Builder corrupt = record.toBuilder();
      corruptRecord(corrupt);
      return corrupt.build();
    }
  }

  @Test
  void reusesOnlyValidResults() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      assertThatCode(new ReuseScenario(seed, Interceptor.NONE)::run).doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @EnumSource
  void catchesDefect(Defect defect) {
    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT)
                .mapToObj(seed -> catchThrowable(new ReuseScenario(seed, defect)::run))
                .anyMatch(
                    failure ->
                        failure != null
                            && failure.getMessage().contains(defect.violatedProperty.name())))
        .isTrue();
  }

  @Test
  void continuesOnlyValidSuspendedAttempts() {
    listSuspensionSeeds()
        .forEach(
            seed ->
                assertThatCode(new ReuseScenario(seed, Interceptor.NONE)::run)
                    .doesNotThrowAnyException());
  }

  @Test
  void catchesSuspendedAttemptThatContinuesWithChangedInputs() {
    // Without observations no result is reused, so only a suspended attempt can be wrong.
    Interceptor hidesChanges =
        new Interceptor() {
          @Override
          public LogRecord interceptProposal(LogRecord record) {
            LogRecord.Builder corrupt = record.toBuilder();
            if (record.hasAttemptFinished()) {
              corrupt
                  .getAttemptFinishedBuilder()
                  .getResultBuilder()
                  .clearObservations()
                  .clearPurity()
                  .getSavedBuilder()
                  .getBundleBuilder()
                  .getEntriesBuilderList()
                  .forEach(entry -> entry.clearInlineContent().getFileBuilder().clear());
            }
            return corrupt.build();
          }
        };

    assertThat(
            listSuspensionSeeds()
                .mapToObj(seed -> catchThrowable(new ReuseScenario(seed, hidesChanges)::run))
                .anyMatch(
                    failure ->
                        String.valueOf(failure).contains("is ASSIGNED but has read other files")))
        .isTrue();
  }

  private static LongStream listSuspensionSeeds() {
    return LongStream.range(0, SEED_COUNT / 2)
        .map(index -> ReuseScenario.FIRST_SUSPENSION_SEED + index);
  }
}
