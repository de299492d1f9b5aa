package dev.freezeframe.transport.rpc;

import dev.freezeframe.protocol.CutBackup;
import dev.freezeframe.protocol.CutParts;
import dev.freezeframe.protocol.CutPartsRequest;
import dev.freezeframe.protocol.MessagesRequest;
import dev.freezeframe.transport.NodeRole;

/** The calls that read a cut from workers and back it up between them. */
public final class CutMethods {
  public static final RpcMethod<CutPartsRequest, CutParts> GET_PARTS =
      RpcMethod.of(
          "cut.get_parts", CutPartsRequest.parser(), CutParts.parser(), NodeRole.COORDINATOR);

  /** Yields each payload of the range, preceded by its length as a big-endian 32-bit integer. */
  public static final StreamMethod<MessagesRequest> READ_MESSAGES =
      StreamMethod.of("cut.read_messages", MessagesRequest.parser(), NodeRole.COORDINATOR);

  /** The peer ends the stream once it has stored the backup. */
  public static final StreamMethod<CutBackup> STORE_BACKUP =
      StreamMethod.of("cut.store_backup", CutBackup.parser(), NodeRole.WORKER);

  /** A worker's backup is on one of this many of its first peers. */
  public static final int BACKUP_PEER_COUNT = 3;

  private CutMethods() {}
}
