package dev.freezeframe.worker.channel;

/**
 * Bounds the answers to pulls that a worker is reading or has queued for the network. A pull beyond
 * it is answered as unavailable, and its receiver repeats it. Thread-safe.
 */
final class AnswerBudget {
  private static final long TOTAL_BYTES = 128 << 20;

  /** Well below the queue size at which the transport closes a connection. */
  private static final long CONNECTION_BYTES = 24 << 20;

  /** Exempt from the total, so that slow receivers of large messages do not delay small ones. */
  private static final int SMALL_ANSWER_BYTES = 16 << 10;

  private long totalBytes;

  /** The share of one connection. */
  final class Account {
    private long reservedBytes;
    private long queuedBytes;

    boolean tryReserveBytes(int byteCount) {
      synchronized (AnswerBudget.this) {
        if (reservedBytes + queuedBytes >= CONNECTION_BYTES
            || (totalBytes >= TOTAL_BYTES && byteCount > SMALL_ANSWER_BYTES)) {
          return false;
        }
        reservedBytes += byteCount;
        totalBytes += byteCount;
        return true;
      }
    }

    void releaseBytes(int byteCount) {
      synchronized (AnswerBudget.this) {
        reservedBytes -= byteCount;
        totalBytes -= byteCount;
      }
    }

    void addQueuedBytes(int byteCount) {
      synchronized (AnswerBudget.this) {
        queuedBytes += byteCount;
        totalBytes += byteCount;
      }
    }

    /** Reports that the connection's queue has drained or has been discarded. */
    void clearQueuedBytes() {
      synchronized (AnswerBudget.this) {
        totalBytes -= queuedBytes;
        queuedBytes = 0;
      }
    }
  }

  Account createAccount() {
    return new Account();
  }
}
