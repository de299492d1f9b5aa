package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.KernelTimers.Timer;
import dev.freezeframe.worker.disturbance.StopObservers.Observer;
import java.util.List;
import java.util.Optional;

/** The ways in which the processes of {@code inspection} can notice its stop. */
public record Findings(
    Inspection inspection,
    Optional<Observer> observer,
    Optional<String> clockReader,
    List<Timer> timers) {}
