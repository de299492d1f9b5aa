package dev.freezeframe.benchmarks.report;

import dev.freezeframe.api.profile.MachineProfile;
import java.util.stream.Stream;

/** Adds where a run's time went to the figures. */
public final class MachineFigures {
  private MachineFigures() {}

  public static void putProfile(Figures section, MachineProfile profile) {
    MachineProfile.Phase total = profile.total();
    section.putValue("tail_s", (total.allDoneMs() - total.ninetyPercentDoneMs()) / 1e3);
    Stream.concat(profile.phases().stream(), Stream.of(total))
        .forEach(phase -> section.getSection("phase").putText(phase.name(), formatPhase(phase)));
    MachineProfile.Usage usage = profile.usage();
    if (usage != null) {
      putUsage(section.getSection("until_90_percent"), usage);
    }
    for (MachineProfile.LateMachine machine : profile.lastMachines()) {
      section
          .getSection("last")
          .putText(
              machine.machine(),
              "done_ms=%d task=%s cause=%s cause_ms=%d last_dependency=%s stolen_share=%.2f"
                  .formatted(
                      machine.doneMs(),
                      machine.task(),
                      machine.cause(),
                      machine.causeMs(),
                      machine.lastDependency(),
                      machine.stolenShare()));
    }
  }

  private static String formatPhase(MachineProfile.Phase phase) {
    return "attempts=%d done_ms=%d/%d/%d input_ms=%s execution_ms=%s save_ms=%s"
        .formatted(
            phase.attemptCount(),
            phase.halfDoneMs(),
            phase.ninetyPercentDoneMs(),
            phase.allDoneMs(),
            formatPercentiles(phase.input()),
            formatPercentiles(phase.execution()),
            formatPercentiles(phase.save()));
  }

  private static String formatPercentiles(MachineProfile.Percentiles percentiles) {
    return percentiles.p50Ms() + "/" + percentiles.p99Ms();
  }

  private static void putUsage(Figures section, MachineProfile.Usage usage) {
    section.putValue("task_cpu_s", usage.taskCpuMs() / 1e3);
    section.putValue("worker_cpu_s", usage.workerCpuMs() / 1e3);
    section.putValue("interrupt_cpu_s", usage.interruptCpuMs() / 1e3);
    section.putValue("stolen_cpu_s", usage.stolenCpuMs() / 1e3);
    section.putValue("io_wait_cpu_s", usage.ioWaitCpuMs() / 1e3);
    section.putValue("idle_cpu_s", usage.idleCpuMs() / 1e3);
    section.putValue("sent_gb", usage.sentBytes() / 1e9);
    section.putValue("written_gb", usage.writtenBytes() / 1e9);
    section.putValue("disk_busy_share", usage.diskBusyShare());
  }
}
