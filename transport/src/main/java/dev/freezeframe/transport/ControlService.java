package dev.freezeframe.transport;

/** The service of the control protocol. */
public final class ControlService {
  /** A worker connects to each coordinator, sends worker frames and receives coordinator frames. */
  public static final FrameService WORKER_CONTROL =
      FrameService.of("control", TrafficClass.CONTROL, NodeRole.WORKER);

  private ControlService() {}
}
