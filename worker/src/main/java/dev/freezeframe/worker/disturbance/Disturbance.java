package dev.freezeframe.worker.disturbance;

/**
 * How stops can have changed what a command did.
 *
 * @param message names the process and the mechanism
 * @param affectsSuccess false if only a failure is in doubt
 * @param mayHang whether the command may never end, because it has seen a timeout or a stop
 */
public record Disturbance(String message, boolean affectsSuccess, boolean mayHang) {
  public Disturbance(String message, boolean affectsSuccess) {
    this(message, affectsSuccess, /* mayHang= */ false);
  }
}
