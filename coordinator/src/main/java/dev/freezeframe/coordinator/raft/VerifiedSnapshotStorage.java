package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A snapshot directory in which a new snapshot replaces the previous one only if it is intact. */
final class VerifiedSnapshotStorage extends LocalSnapshotStorage {
  private final Consumer<Throwable> failureHandler;
  private volatile SnapshotMeta lastMetadata = SnapshotMeta.getDefaultInstance();

  VerifiedSnapshotStorage(Path directory, Consumer<Throwable> failureHandler) throws IOException {
    super(directory.toString(), "", RaftNodeOptions.createRaftOptions());
    this.failureHandler = failureHandler;
    if (!super.init(null)) {
      throw new IOException("cannot open the snapshot directory " + directory);
    }
  }

  /** Ignores the Raft node's call, which would pin the last snapshot twice. */
  @Override
  public boolean init(Void unused) {
    return true;
  }

  @Override
  public @Nullable SnapshotWriter create(boolean fromEmpty) {
    SnapshotWriter prepared = super.create(fromEmpty);
    if (prepared == null) {
      return null;
    }
    var writer = new VerifyingWriter(prepared.getPath());
    return writer.init(null) ? writer : null;
  }

  /** Returns the verified metadata of the last snapshot, which is read only once, or a default. */
  SnapshotMeta getMetadata() throws IOException {
    SnapshotMeta cached = lastMetadata;
    if (cached.getLastIncludedIndex() == getLastSnapshotIndex()) {
      return cached;
    }
    try (SnapshotReader reader = openLastSnapshot()) {
      SnapshotMeta metadata = SnapshotFiles.verifyMetadata(reader);
      lastMetadata = metadata;
      return metadata;
    }
  }

  /** Reads the metadata of the last snapshot again, and throws if it is damaged. */
  void verifyMetadata() throws IOException {
    try (SnapshotReader reader = openLastSnapshot()) {
      SnapshotFiles.verifyMetadata(reader);
    }
  }

  /** Reads the whole of the last snapshot, and throws if it is damaged. */
  void verifySnapshot() throws IOException {
    try (SnapshotReader reader = openLastSnapshot()) {
      SnapshotFiles.verifyMetadata(reader);
      SnapshotFiles.verifyContent(reader);
    }
  }

  /** Passes the last snapshot to {@code logReader}. Returns its index, or 0 if there is none. */
  long readSnapshot(StoredLogReader logReader) throws IOException {
    if (getLastSnapshotIndex() == 0) {
      return 0;
    }
    try (SnapshotReader reader = openLastSnapshot();
        InputStream input = SnapshotFiles.openContent(reader)) {
      logReader.readSnapshot(input);
      return reader.load().getLastIncludedIndex();
    }
  }

  private SnapshotReader openLastSnapshot() throws IOException {
    SnapshotReader reader = open();
    if (reader == null) {
      throw new IOException("the metadata of snapshot " + getLastSnapshotIndex() + " is corrupt");
    }
    return reader;
  }

  /** Writes a snapshot of this replica, or one that is copied from the leader. */
  private final class VerifyingWriter extends LocalSnapshotWriter {
    private SnapshotMeta metadata = SnapshotMeta.getDefaultInstance();
    private boolean verified;

    VerifyingWriter(String path) {
      super(path, VerifiedSnapshotStorage.this, RaftNodeOptions.createRaftOptions());
    }

    @Override
    public boolean saveMeta(SnapshotMeta newMetadata) {
      metadata = newMetadata;
      return super.saveMeta(newMetadata);
    }

    /**
     * SOFAJRaft calls this before and after it copies a file. An exception abandons the copy, which
     * the leader then repeats, whereas a result of false would halt this replica.
     */
    @Override
    public boolean sync() throws IOException {
      if (!verified && !listFiles().isEmpty()) {
        SnapshotFiles.verifyMetadata(this, metadata);
        SnapshotFiles.verifyContent(this);
        verified = true;
      }
      return super.sync();
    }

    /** SOFAJRaft ignores this failure, and would load the previous snapshot as the copied one. */
    @Override
    public void close(boolean keepDataOnError) throws IOException {
      try {
        super.close(keepDataOnError);
      } catch (IOException e) {
        failureHandler.accept(e);
        throw e;
      }
      if (verified && metadata.getLastIncludedIndex() == getLastSnapshotIndex()) {
        lastMetadata = metadata;
      }
    }
  }
}
