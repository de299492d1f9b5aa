package dev.freezeframe.coordinator.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.Utils;
import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's vote, log and snapshots, which are readable before its Raft node exists. */
final class ReplicaStorage implements JRaftServiceFactory, Closeable {
  private final VoteStore votes;
  private final SegmentedLog log;
  private final Path snapshotDirectory;
  private final VerifiedSnapshotStorage snapshots;
  private final LogStorageAdapter logAdapter;

  ReplicaStorage(ReplicaOptions options, Consumer<Throwable> failureHandler) throws IOException {
    Path directory = options.directory().toAbsolutePath();
    Path existingAncestor = directory;
    while (!Files.exists(existingAncestor)) {
      existingAncestor = requireNonNull(existingAncestor.getParent());
    }
    votes =
        new VoteStore(
            directory.resolve("replica.properties"), options.cluster().clusterId(), failureHandler);
    log = new SegmentedLog(directory.resolve("log"), options.snapshotIntervalBytes() / 2);
    logAdapter = new LogStorageAdapter(log, failureHandler);
    snapshotDirectory = directory.resolve("snapshots");
    snapshots = new VerifiedSnapshotStorage(snapshotDirectory, failureHandler);
    for (Path path = snapshotDirectory;
        path != null && path.startsWith(existingAncestor);
        path = path.getParent()) {
      Utils.fsync(path.toFile());
    }
  }

  /** Writes a new cluster's first entry, which is the same on each of {@code members}. */
  void writeInitialConfiguration(List<CoordinatorEndpoint> members) throws IOException {
    if (votes.getTerm() > 0 || log.getLastIndex() > 0) {
      throw new IOException(snapshotDirectory.getParent() + " is already initialized");
    }
    var entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(1, 1));
    entry.setPeers(members.stream().map(PeerIds::encodeEndpoint).toList());
    entry.setChecksum(entry.checksum());
    votes.abstainInTerm(1);
    log.appendEntries(List.of(entry));
  }

  VoteStore getVotes() {
    return votes;
  }

  long getLastDurableIndex() {
    return log.getLastIndex();
  }

  boolean isStalled() {
    return logAdapter.hasStalledRead() || votes.hasStalledWrite();
  }

  VerifiedSnapshotStorage getSnapshots() {
    return snapshots;
  }

  Path getSnapshotDirectory() {
    return snapshotDirectory;
  }

  /** Returns the stored term, log position and configuration. */
  ReplicaStatus readStatus() throws IOException {
    // The log is read first because it is truncated only after a snapshot has replaced it.
    LogPosition position = log.getLastPosition();
    List<LogEntry> configurations = log.getConfigurationEntries();
    SnapshotMeta snapshot = snapshots.getMetadata();
    var snapshotPosition =
        new LogPosition(snapshot.getLastIncludedTerm(), snapshot.getLastIncludedIndex());
    if (!position.isAtLeast(snapshotPosition)) {
      position = snapshotPosition;
      configurations = List.of();
    }
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setTerm(votes.getTerm())
            .setLastLogTerm(position.term())
            .setLastLogIndex(position.index());
    if (configurations.isEmpty()) {
      status.addAllMembers(snapshot.getPeersList()).addAllOldMembers(snapshot.getOldPeersList());
    } else {
      status.addAllMembers(formatPeers(configurations.getLast().getPeers()));
      status.addAllOldMembers(formatPeers(configurations.getLast().getOldPeers()));
    }
    return status.build();
  }

  /** Throws if the log is truncated meanwhile. */
  void readStoredLog(StoredLogReader reader) throws IOException {
    for (long index = snapshots.readSnapshot(reader) + 1; index <= log.getLastIndex(); index++) {
      Optional<LogEntry> entry = log.readEntry(index);
      if (entry.isEmpty()) {
        throw new IOException("log entry " + index + " has been deleted");
      }
      if (entry.get().getType() == EntryType.ENTRY_TYPE_DATA) {
        reader.readEntry(entry.get().getData());
      }
    }
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return logAdapter;
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return snapshots;
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return votes;
  }

  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogEntryV2CodecFactory.getInstance();
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private static List<String> formatPeers(@Nullable List<PeerId> peers) {
    return peers == null ? List.of() : peers.stream().map(PeerId::toString).toList();
  }
}
