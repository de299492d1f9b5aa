package dev.freezeframe.worker.attempt;

/**
 * What the acknowledgements of one report may still carry. Variables and messages are counted
 * separately, so that one task's queue does not displace another's variables.
 */
public final class CopyBudget {
  private long variableBytes;
  private long messageBytes;

  public CopyBudget(long maxBytes) {
    variableBytes = maxBytes;
    messageBytes = maxBytes;
  }

  public boolean tryChargeVariables(long byteCount) {
    boolean fits = byteCount <= variableBytes;
    variableBytes -= fits ? byteCount : 0;
    return fits;
  }

  public boolean tryChargeMessages(long byteCount) {
    boolean fits = byteCount <= messageBytes;
    messageBytes -= fits ? byteCount : 0;
    return fits;
  }
}
