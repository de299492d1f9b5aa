package dev.freezeframe.worker.attempt;

/**
 * The callbacks through which an attempt's ports agree on a disturbance. They are answered on the
 * calling thread, without the control thread.
 */
abstract class DisturbanceListener implements TaskExecution.Listener, TaskEndpoint.Listener {
  abstract AttemptPorts getPorts();

  abstract DisturbancePolicy getPolicy();

  @Override
  public boolean beginDiscard() {
    return getPorts().endpoint().beginDiscard();
  }

  @Override
  public void onCallAbandoned() {
    getPorts().execution().recordAbandonedCall();
  }

  @Override
  public boolean mustPostponeCalls() {
    return getPorts().execution().awaitsStallVerdict();
  }

  @Override
  public boolean isDiscardPending() {
    return getPolicy().isDiscardPending();
  }

  @Override
  public boolean isDisturbed() {
    return getPorts().execution().isDisturbed();
  }

  @Override
  public void onDisturbedReceiverReplaced() {
    getPorts().execution().discardCommand("a receiver of its disturbed messages has started again");
  }

  @Override
  public boolean tryBeginSend() {
    return getPolicy().tryBeginSend();
  }
}
