package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.freezeframe.coordinator.storage.maintenance.MaintenancePorts;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class StorageScenarioTest {
  private static final int SEED_COUNT = 200;

  /** Each is caught as a violation of its own property, which shows that the check can fail. */
  enum Defect implements Interceptor {
    RECEIPT_AFTER_A_FAILED_PIN(Property.P5_DURABLE_ARTIFACTS) {
      @Override
      public MaintenancePorts decorateMaintenance(MaintenancePorts ports) {
        return new ForwardingMaintenancePorts(ports) {
          @Override
          public CompletableFuture<Incarnation> replicateBundle(
              WorkerAddress target, Bundle bundle, List<WorkerAddress> sources) {
            return super.replicateBundle(target, bundle, sources)
                .exceptionallyCompose(
                    _ -> listPins(target).thenApply(PinInventory::getIncarnation));
          }
        };
      }
    },
    INVENTORY_OMITS_EVERY_PIN(Property.P5_DURABLE_ARTIFACTS) {
      @Override
      public MaintenancePorts decorateMaintenance(MaintenancePorts ports) {
        return new ForwardingMaintenancePorts(ports) {
          @Override
          public CompletableFuture<PinInventory> listPins(WorkerAddress worker) {
            return super.listPins(worker)
                .thenApply(inventory -> inventory.toBuilder().clearPins().build());
          }
        };
      }
    },
    INVENTORY_HIDES_DAMAGE(Property.REPAIR_COMPLETES) {
      @Override
      public MaintenancePorts decorateMaintenance(MaintenancePorts ports) {
        return new ForwardingMaintenancePorts(ports) {
          @Override
          public CompletableFuture<PinInventory> listPins(WorkerAddress worker) {
            return super.listPins(worker)
                .thenApply(
                    inventory -> {
                      PinInventory.Builder corrupt = inventory.toBuilder();
                      corrupt.getPinsBuilderList().forEach(PinStatus.Builder::clearDamaged);
                      return corrupt.build();
                    });
          }
        };
      }
    },
    REPLICATION_HAS_NO_SOURCE(Property.REPAIR_COMPLETES) {
      @Override
      public MaintenancePorts decorateMaintenance(MaintenancePorts ports) {
        return new ForwardingMaintenancePorts(ports) {
          @Override
          public CompletableFuture<Incarnation> replicateBundle(
              WorkerAddress target, Bundle bundle, List<WorkerAddress> sources) {
            return super.replicateBundle(target, bundle, List.of());
          }
        };
      }
    },
    UNPIN_REMOVES_EVERY_PIN(Property.COLLECTION_IS_EXACT) {
      @Override
      public MaintenancePorts decorateMaintenance(MaintenancePorts ports) {
        return new ForwardingMaintenancePorts(ports) {
          @Override
          public CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
            return listPins(worker).thenCompose(all -> super.unpinBundles(worker, all));
          }
        };
      }
    },
    UNPIN_IGNORED(Property.COLLECTION_IS_EXACT) {
      @Override
      public MaintenancePorts decorateMaintenance(MaintenancePorts ports) {
        return new ForwardingMaintenancePorts(ports) {
          @Override
          public CompletableFuture<?> unpinBundles(WorkerAddress worker, PinInventory garbage) {
            return super.unpinBundles(worker, garbage.toBuilder().clearPins().build());
          }
        };
      }
    },
    READERS_OF_A_SOURCE_OMITTED(Property.ONE_SOURCE_VERSION) {
      @Override
      public LogRecord interceptProposal(LogRecord record) {
        LogRecord.Builder corrupt = record.toBuilder();
        if (record.getEpochCommand().getRestart().hasSources()) {
          corrupt.getEpochCommandBuilder().getRestartBuilder().getSourcesBuilder().clearReaders();
        }
        return corrupt.build();
      }
    },
    ALL_RUNS_COUNT_FOR_ONE_USER(Property.RETENTION_IS_FAIR) {
      @Override
      public LogRecord interceptProposal(LogRecord record) {
        LogRecord.Builder corrupt = record.toBuilder();
        if (record.hasRunCreated()) {
          corrupt.getRunCreatedBuilder().clearUser();
        }
        return corrupt.build();
      }
    };

    private final Property violatedProperty;

    Defect(Property violatedProperty) {
      this.violatedProperty = violatedProperty;
    }
  }

  @Test
  void keepsEveryPromiseUnderDiskFaults() {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      exercised.addAll(new StorageScenario(seed, Interceptor.NONE).run().keySet());
    }
    assertThat(exercised)
        .contains(
            "attempts superseded by ARTIFACTS_LOST",
            "drains completed",
            "holders with an intact copy removed by repair",
            "pins collected",
            "pins whose fsync failed",
            "runs expired by size",
            "sources replaced",
            "workers removed");
  }

  @ParameterizedTest
  @EnumSource
  void catchesDefect(Defect defect) {
    assertThat(
            LongStream.rangeClosed(1, SEED_COUNT)
                .mapToObj(seed -> catchThrowable(new StorageScenario(seed, defect)::run))
                .filter(Objects::nonNull)
                .filter(
                    failure ->
                        String.valueOf(failure.getMessage())
                            .contains(defect.violatedProperty.name()))
                .findFirst())
        .isPresent();
  }

  @Test
  void sameSeedGivesSameEvents() {
    assertThat(new StorageScenario(3, Interceptor.NONE).run())
        .isEqualTo(new StorageScenario(3, Interceptor.NONE).run());
  }
}
