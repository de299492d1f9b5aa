package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.OptionalLong;

/**
 * Carries channel frames between workers, and from a worker to itself. No method blocks or calls
 * the hub before it returns.
 *
 * <p>Frames may be delayed, duplicated and reordered. A frame may be lost, in either direction, if
 * {@link ChannelHub#handleConnected} is called afterwards on the receiver's worker.
 */
public interface PeerNetwork {
  /** Passes {@code pull} to {@link ChannelHub#handlePull} on {@code worker}. */
  void sendPull(WorkerAddress worker, ChannelPull pull);

  /** Like {@link #sendPull}, but needs no {@link #releaseWorker}. See {@link PeerProbes}. */
  default void sendProbe(WorkerAddress worker, ChannelPull probe) {
    sendPull(worker, probe);
  }

  /** Returns when bytes last arrived from {@code worker}, even those of a partial frame. */
  default OptionalLong findLastReadNanos(WorkerAddress worker) {
    return OptionalLong.empty();
  }

  /** Reports that no channel is read from {@code worker} any longer. */
  void releaseWorker(WorkerAddress worker);

  /** The connection on which a pull arrived. */
  interface PullOrigin {
    /** Passes {@code data} to {@link ChannelHub#handleData} on the receiver's worker. */
    void sendData(ChannelData data);

    /** Reserves memory for an answer, unless too many bytes are waiting for the network. */
    default boolean tryReserveBytes(int byteCount) {
      return true;
    }

    /** Ends a reservation, after {@link #sendData} if there is an answer. */
    default void releaseBytes(int byteCount) {}
  }
}
