package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.DescriptorKeeper;
import dev.freezeframe.worker.linux.InterruptedCalls;
import dev.freezeframe.worker.linux.KernelVersion;
import dev.freezeframe.worker.linux.Ptrace;
import dev.freezeframe.worker.linux.SeccompFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/** What the {@link VirtualTime} of all of a worker's tasks shares. Thread-safe. */
public final class VirtualTimeService {
  /** From this version, a signal cannot cancel a call that the worker is translating. */
  private static final String MIN_KERNEL_VERSION = "5.19";

  /**
   * What this machine provides.
   *
   * @param inheritedFilterCount the number of the worker's own seccomp filters
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Support(VdsoImage image, ListenerPool pool, long[] filterCode, int inheritedFilterCount) {}

  private final Optional<Support> support;
  private final Optional<String> obstacle;
  private final Map<SeccompFilter, SeccompFilter> extendedFilters =
      Collections.synchronizedMap(new WeakHashMap<>());
  private volatile long lastConfirmationNanos = System.nanoTime();

  /**
   * @param listeners is held by the watchdog
   */
  public VirtualTimeService(DescriptorKeeper listeners) {
    this(listeners, /* usesVdsoTail= */ true);
  }

  VirtualTimeService(DescriptorKeeper listeners, boolean usesVdsoTail) {
    Optional<Support> found = Optional.empty();
    Optional<String> failure = Optional.empty();
    try {
      found = Optional.of(probeSupport(listeners, usesVdsoTail));
    } catch (IOException e) {
      failure = Optional.of(String.valueOf(e.getMessage()));
    }
    support = found;
    obstacle = failure;
  }

  /** Says why no task's clocks can be stopped on this machine. */
  public Optional<String> findObstacle() {
    return obstacle;
  }

  /**
   * Returns {@code filter} with the rules of virtual time. A process can have only one listener, so
   * a task that starts with one needs them from its start.
   */
  public SeccompFilter extendFilter(SeccompFilter filter) {
    return support.isEmpty()
        ? filter
        : extendedFilters.computeIfAbsent(filter, _ -> filter.addRules(TimeCall.RULES));
  }

  /** {@code attachments} counts the requests that an injected filter reports. */
  public VirtualTime createVirtualTime(AttachmentCounter attachments) {
    return new VirtualTime(this, attachments);
  }

  void recordConfirmation() {
    lastConfirmationNanos = System.nanoTime();
  }

  /** Returns when the stop of any task was last confirmed. */
  long getLastConfirmationNanos() {
    return lastConfirmationNanos;
  }

  Optional<Support> findSupport() {
    return support;
  }

  private static Support probeSupport(DescriptorKeeper listeners, boolean usesVdsoTail)
      throws IOException {
    if (!Ptrace.supportsRegisters() || !KernelVersion.isAtLeast(MIN_KERNEL_VERSION)) {
      throw new IOException("virtual time needs x86-64 and Linux " + MIN_KERNEL_VERSION);
    }
    for (String name : new String[] {"sched", "syscall", "timers"}) {
      if (!Files.exists(Path.of("/proc/self", name))) {
        throw new IOException("the kernel has no /proc/PID/" + name);
      }
    }
    return new Support(
        VdsoImage.readOwnImage(usesVdsoTail),
        new ListenerPool(listeners),
        new SeccompFilter(TimeCall.RULES).addRules(InterruptedCalls.RULES).copyCode(),
        TaskAccess.readStatus((int) ProcessHandle.current().pid()).getNumber("Seccomp_filters"));
  }
}
