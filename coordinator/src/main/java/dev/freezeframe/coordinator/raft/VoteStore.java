package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.freezeframe.files.ConfigFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.function.Consumer;

/** The file that holds a replica's term and vote, its cluster ID and its directory's format. */
final class VoteStore implements RaftMetaStorage {
  private static final String FORMAT_VERSION = "1";

  /** A vote that no candidate matches. */
  private static final PeerId ABSTENTION = new PeerId("abstention", 0);

  private final StallDetector stallDetector = new StallDetector();
  private final Path file;
  private final String clusterId;
  private final Consumer<Throwable> failureHandler;
  private volatile long term;
  private volatile PeerId votedFor = PeerId.emptyPeer();

  VoteStore(Path file, String clusterId, Consumer<Throwable> failureHandler) throws IOException {
    this.file = file;
    this.clusterId = clusterId;
    this.failureHandler = failureHandler;
    if (Files.exists(file)) {
      readFile();
    }
    // The last process may have ended because it could not sync the directory entry of this vote.
    writeFile(term, votedFor);
  }

  /** Enters {@code newTerm} without being able to vote in it. */
  void abstainInTerm(long newTerm) throws IOException {
    writeFile(newTerm, ABSTENTION);
  }

  boolean hasStalledWrite() {
    return stallDetector.hasStalledOperation();
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, votedFor);
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(term, candidate);
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
    stallDetector.startOperation();
    try {
      writeFile(newTerm, candidate);
      return true;
    } catch (IOException e) {
      failureHandler.accept(new IOException("cannot write " + file + ": " + e.getMessage(), e));
      return false;
    } finally {
      stallDetector.finishOperation();
    }
  }

  private void readFile() throws IOException {
    var properties = new Properties();
    properties.load(new StringReader(Files.readString(file)));
    checkProperty(properties, "format_version", FORMAT_VERSION);
    checkProperty(properties, "cluster_id", clusterId);
    term = Long.parseLong(properties.getProperty("term"));
    votedFor = JRaftUtils.getPeerId(properties.getProperty("voted_for"));
  }

  private void checkProperty(Properties properties, String key, String expected)
      throws IOException {
    String actual = properties.getProperty(key);
    if (!expected.equals(actual)) {
      throw new IOException(
          "%s has %s %s, but this node requires %s".formatted(file, key, actual, expected));
    }
  }

  private void writeFile(long newTerm, PeerId candidate) throws IOException {
    ConfigFiles.writePublicFile(
        file,
        "format_version=%s\ncluster_id=%s\nterm=%s\nvoted_for=%s\n"
            .formatted(FORMAT_VERSION, clusterId, newTerm, candidate));
    term = newTerm;
    votedFor = candidate;
  }
}
