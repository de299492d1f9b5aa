package dev.freezeframe.integration;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.ClassDescriptor;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;

/** Starts the test classes that take over a minute first, so that none runs alone at the end. */
final class LongClassesFirstOrderer implements ClassOrderer {
  /** Those that need the most CPU time come late, when the unit tests of .ci/run have ended. */
  private static final List<Class<?>> LONG_CLASSES =
      List.of(
          DebugCycleIT.class,
          BreakpointIT.class,
          NodeDiskFaultIT.class,
          FailoverIT.class,
          NinjaFilesIT.class,
          NinjaGeneratorsIT.class,
          DurableArtifactsIT.class,
          NinjaOptionsIT.class,
          ArtifactRepairIT.class,
          NinjaRebuildIT.class,
          PausedDeadlinesIT.class,
          DisturbedAttemptIT.class,
          ActionCacheIT.class,
          SupersededOutputsIT.class,
          NinjaObservationsIT.class,
          TruthfulFreezeIT.class,
          InspectionIT.class,
          FrozenTimeIT.class,
          WebPageIT.class,
          RetryAndTimeoutIT.class,
          GoogletestIT.class,
          FullDiskIT.class,
          RandomFaultsIT.class,
          RunControlIT.class,
          NinjaPropertyIT.class,
          BenchmarksIT.class,
          MonotonicEpochsIT.class,
          RollingRestartIT.class,
          F2RacingClientsIT.class,
          ToolchainIT.class,
          WorkerPartitionIT.class,
          StalledSyncIT.class,
          StoredDataIT.class,
          TestVerdictIT.class);

  @Override
  public void orderClasses(ClassOrdererContext context) {
    context
        .getClassDescriptors()
        .sort(
            Comparator.comparingInt(LongClassesFirstOrderer::getRank)
                .thenComparing(ClassDescriptor::getDisplayName));
  }

  private static int getRank(ClassDescriptor descriptor) {
    int index = LONG_CLASSES.indexOf(descriptor.getTestClass());
    return index < 0 ? LONG_CLASSES.size() : index;
  }
}
