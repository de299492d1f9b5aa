package dev.freezeframe.transport;

/** The frame services of the control protocol. */
public final class ControlServices {
  /** A worker sends {@code WorkerFrame}s to a replica and receives {@code CoordinatorFrame}s. */
  public static final FrameService COORDINATOR =
      FrameService.of("control", TrafficClass.CONTROL, NodeRole.WORKER).withCalls();

  /** A worker sends {@code EpochReport}s to its relay and receives {@code CoordinatorFrame}s. */
  public static final FrameService RELAY =
      FrameService.of("relay", TrafficClass.CONTROL, NodeRole.WORKER);

  private ControlServices() {}
}
