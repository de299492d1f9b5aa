package dev.freezeframe.simulator;

/** One start of a coordinator or a worker. */
interface SimulatedNode {
  SimulatedProcess getProcess();

  default String getId() {
    return getProcess().getNodeId();
  }
}
