package dev.freezeframe.transport.rpc;

import com.google.protobuf.Empty;
import dev.freezeframe.protocol.BackupReceipt;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.MessagesRequest;
import dev.freezeframe.protocol.StoredBackups;
import dev.freezeframe.transport.NodeRole;

/** The calls that read a cut from workers and back it up between them. */
public final class CutMethods {
  public static final RpcMethod<CutPartsRequest, CutParts> GET_PARTS =
      RpcMethod.of(
          "cut.get_parts", CutPartsRequest.parser(), CutParts.parser(), NodeRole.COORDINATOR);

  /**
   * Yields each payload of the range, preceded by its length as a big-endian 32-bit integer. A
   * backup may yield only a prefix.
   */
  public static final StreamMethod<MessagesRequest> READ_MESSAGES =
      StreamMethod.of("cut.read_messages", MessagesRequest.parser(), NodeRole.COORDINATOR);

  /**
   * Carries backup entries with their content. Once that has ended, the holder answers with an
   * {@link BackupReceipt}.
   */
  public static final StreamMethod<Empty> UPLOAD_BACKUPS =
      StreamMethod.of("cut.upload_backups", Empty.parser(), NodeRole.WORKER);

  /** Asks the leader which of a holder's backups no cut can need any more. */
  public static final RpcMethod<StoredBackups, StoredBackups> FIND_OBSOLETE_BACKUPS =
      RpcMethod.of(
          "cut.find_obsolete_backups",
          StoredBackups.parser(),
          StoredBackups.parser(),
          NodeRole.WORKER);

  /** A worker's backup is on one of this many of its first peers. Three may be unreachable. */
  public static final int BACKUP_PEER_COUNT = 4;

  private CutMethods() {}
}
