package dev.freezeframe.transport.rpc;

import com.google.protobuf.Empty;
import dev.freezeframe.protocol.CutBackup;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.MessagesRequest;
import dev.freezeframe.protocol.RunEpochs;
import dev.freezeframe.transport.NodeRole;

/** The calls that read a cut from workers and back it up between them. */
public final class CutMethods {
  public static final RpcMethod<CutPartsRequest, CutParts> GET_PARTS =
      RpcMethod.of(
          "cut.get_parts", CutPartsRequest.parser(), CutParts.parser(), NodeRole.COORDINATOR);

  /** Yields each payload of the range, preceded by its length as a big-endian 32-bit integer. */
  public static final StreamMethod<MessagesRequest> READ_MESSAGES =
      StreamMethod.of("cut.read_messages", MessagesRequest.parser(), NodeRole.COORDINATOR);

  /** Returns those of the entries that the peer does not have. */
  public static final RpcMethod<CutBackup, CutBackup> FIND_MISSING_BACKUPS =
      RpcMethod.of(
          "cut.find_missing_backups", CutBackup.parser(), CutBackup.parser(), NodeRole.WORKER);

  /** Carries the content of each entry, in order. The peer ends the stream once it has them all. */
  public static final StreamMethod<CutBackup> STORE_BACKUP =
      StreamMethod.of("cut.store_backup", CutBackup.parser(), NodeRole.WORKER);

  /** Asks the leader for the epoch of each run that is not finished. */
  public static final RpcMethod<Empty, RunEpochs> GET_RUN_EPOCHS =
      RpcMethod.of("cut.get_run_epochs", Empty.parser(), RunEpochs.parser(), NodeRole.WORKER);

  /** A worker's backup is on one of this many of its first peers. Three may be unreachable. */
  public static final int BACKUP_PEER_COUNT = 4;

  private CutMethods() {}
}
