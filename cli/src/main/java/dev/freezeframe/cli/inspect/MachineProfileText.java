package dev.freezeframe.cli.inspect;

import dev.freezeframe.api.profile.MachineProfile;
import dev.freezeframe.cli.output.Table;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.Units;
import java.util.ArrayList;
import java.util.List;

/** The output of {@code profile --machines}. */
final class MachineProfileText {
  private MachineProfileText() {}

  static List<String> formatProfile(MachineProfile profile) {
    MachineProfile.Phase total = profile.total();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Run %s: %s elapsed on %s, with a tail of %s. Machines done, and p50 / p99 per attempt:"
            .formatted(
                profile.run(),
                Units.formatMs(profile.durationMs()),
                Units.formatCount(total.machineCount(), "machine"),
                Units.formatMs(total.allDoneMs() - total.ninetyPercentDoneMs())));
    Table phases =
        new Table("PHASE", "ATTEMPTS", "HALF", "90%", "LAST", "INPUT", "EXECUTION", "SAVE");
    profile.phases().forEach(phase -> addPhase(phases, phase));
    addPhase(phases, total);
    lines.addAll(phases.formatLines());
    lines.add("");
    MachineProfile.Usage usage = profile.usage();
    lines.addAll(
        usage == null ? List.of("No worker has samples of that time.") : formatUsage(usage));
    if (!profile.lastMachines().isEmpty()) {
      lines.add("");
      lines.addAll(formatLastMachines(profile.lastMachines()));
    }
    return lines;
  }

  private static void addPhase(Table table, MachineProfile.Phase phase) {
    table.addRow(
        phase.name(),
        phase.attemptCount(),
        Units.formatMs(phase.halfDoneMs()),
        Units.formatMs(phase.ninetyPercentDoneMs()),
        Units.formatMs(phase.allDoneMs()),
        formatPercentiles(phase.input()),
        formatPercentiles(phase.execution()),
        formatPercentiles(phase.save()));
  }

  private static String formatPercentiles(MachineProfile.Percentiles percentiles) {
    return Units.formatMs(percentiles.p50Ms()) + " / " + Units.formatMs(percentiles.p99Ms());
  }

  private static List<String> formatUsage(MachineProfile.Usage usage) {
    Table table = new Table("UNTIL 90% WERE DONE", "SHARE", "CPU TIME");
    addShare(table, "tasks and other processes", usage, usage.taskCpuMs());
    addShare(table, "workers", usage, usage.workerCpuMs());
    addShare(table, "network and other interrupts", usage, usage.interruptCpuMs());
    addShare(table, "withheld by the host", usage, usage.stolenCpuMs());
    addShare(table, "waiting for the disk", usage, usage.ioWaitCpuMs());
    addShare(table, "idle", usage, usage.idleCpuMs());
    List<String> lines = new ArrayList<>(table.formatLines());
    lines.add(
        "%s sent %s and wrote %s. Disks were busy %s of the time."
            .formatted(
                Units.formatCount(usage.machineCount(), "machine"),
                Units.formatBytes(usage.sentBytes()),
                Units.formatBytes(usage.writtenBytes()),
                formatShare(usage.diskBusyShare())));
    return lines;
  }

  private static void addShare(Table table, String name, MachineProfile.Usage usage, long cpuMs) {
    table.addRow(name, formatShare(usage.computeShare(cpuMs)), Units.formatMs(cpuMs));
  }

  private static List<String> formatLastMachines(List<MachineProfile.LateMachine> machines) {
    Table table = new Table("LAST MACHINE", "DONE", "CPU WITHHELD", "LAST TASK", "LONGEST STEP");
    for (MachineProfile.LateMachine machine : machines) {
      Double stolenShare = machine.stolenShare();
      table.addRow(
          machine.machine(),
          Units.formatMs(machine.doneMs()),
          stolenShare == null ? null : formatShare(stolenShare),
          machine.task(),
          (machine.cause() == MachineProfile.Cause.DEPENDENCY
                  ? "waiting for " + machine.lastDependency()
                  : StatusText.formatWords(machine.cause()))
              + ", "
              + Units.formatMs(machine.causeMs()));
    }
    return table.formatLines();
  }

  private static String formatShare(double share) {
    return Math.round(100 * share) + "%";
  }
}
