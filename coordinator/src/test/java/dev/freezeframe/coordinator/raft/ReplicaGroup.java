package dev.freezeframe.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Message;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiPredicate;
import org.apache.commons.io.FileUtils;

/** Replicas in one process, with real TLS connections on loopback and real directories. */
final class ReplicaGroup implements AutoCloseable {
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final int SNAPSHOT_INTERVAL_BYTES = 64 << 10;

  private final CertificateAuthority authority = CertificateAuthority.create("test");
  private final List<Member> members = new ArrayList<>();
  private final List<String> committedEntries = new ArrayList<>();
  private final Path directory;

  ReplicaGroup(Path directory, int size) throws IOException {
    this.directory = directory;
    for (int i = 0; i < size; i++) {
      addMember();
    }
  }

  /** Returns a new cluster in which every replica has applied ten entries. */
  static ReplicaGroup startInitialized(Path directory, int size) throws IOException {
    var group = new ReplicaGroup(directory, size);
    for (Member member : group.members) {
      RaftReplica.initializeStorage(member.getOptions());
      member.start();
    }
    group.commitEntries(10);
    group.awaitConvergence();
    return group;
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(5)).atMost(Duration.ofSeconds(30)).until(condition);
  }

  Member addMember() throws IOException {
    members.add(new Member("coordinator-" + (members.size() + 1)));
    return members.getLast();
  }

  List<Member> getMembers() {
    return members;
  }

  List<Member> getOthers(Member excluded) {
    return members.stream().filter(member -> !member.equals(excluded)).toList();
  }

  Optional<Member> findLeader() {
    return members.stream().filter(Member::isConfirmedLeader).findFirst();
  }

  Member awaitLeader() {
    return await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofSeconds(30))
        .until(this::findLeader, Optional::isPresent)
        .orElseThrow();
  }

  /** Commits {@code count} new entries, proposing again whatever a leader change has dropped. */
  void commitEntries(int count) {
    for (int i = 0; i < count; i++) {
      committedEntries.add("entry-" + committedEntries.size());
    }
    Set<Long> usedTerms = new HashSet<>();
    waitUntil(
        () -> {
          Member leader = awaitLeader();
          OptionalLong term = leader.state.leadingTerm;
          int appliedCount = leader.state.getEntries().size();
          if (term.isPresent() && usedTerms.add(term.getAsLong())) {
            assertThat(appliedCount)
                .as("entries that survived")
                .isGreaterThanOrEqualTo(committedEntries.size() - count);
            for (String entry : committedEntries.subList(appliedCount, committedEntries.size())) {
              leader.replica.proposeEntry(term.getAsLong(), entry.getBytes(UTF_8));
            }
          }
          return appliedCount == committedEntries.size();
        });
  }

  /** Waits until every running replica has applied exactly the committed entries. */
  void awaitConvergence() {
    for (Member member : members) {
      waitUntil(() -> !member.running || member.state.getEntries().equals(committedEntries));
    }
  }

  @Override
  public void close() throws IOException {
    for (Member member : members) {
      member.transport.close();
    }
    for (Member member : members) {
      member.crash();
    }
  }

  /** One replica's identity, port and directory, which outlive its restarts. */
  final class Member {
    final String id;
    final CoordinatorEndpoint endpoint;
    FilteringTransport transport;
    RecordingStateMachine state;
    RaftReplica replica;
    private boolean running;

    private Member(String id) throws IOException {
      this.id = id;
      endpoint = new CoordinatorEndpoint(id, HOST, listenOnPort(0), 1);
    }

    ReplicaOptions getOptions() {
      List<CoordinatorEndpoint> endpoints =
          members.stream().map(member -> member.endpoint).toList();
      return new ReplicaOptions(
          id,
          new ClusterConfig("test", endpoints, ClusterTimeouts.DEFAULT),
          directory.resolve(id),
          SNAPSHOT_INTERVAL_BYTES);
    }

    void start() throws IOException {
      start(getOptions(), replica == null ? transport.requestFilter : (_, _) -> true);
    }

    void start(ReplicaOptions options, BiPredicate<String, Message> requestFilter)
        throws IOException {
      if (replica != null) {
        listenOnPort(endpoint.nodePort());
      }
      transport.requestFilter = requestFilter;
      state = new RecordingStateMachine();
      replica = RaftReplica.open(options, transport, state);
      replica.start();
      running = true;
    }

    /** Closes the connections first, so that the others see what they see of a killed process. */
    void crash() throws IOException {
      if (running) {
        running = false;
        transport.close();
        assertThat(state.failures).isEmpty();
        replica.close();
      }
    }

    void wipeDisk() throws IOException {
      FileUtils.deleteDirectory(directory.resolve(id).toFile());
    }

    void backUpDisk() throws IOException {
      FileUtils.copyDirectory(
          directory.resolve(id).toFile(), directory.resolve(id + ".backup").toFile());
    }

    void restoreDisk() throws IOException {
      wipeDisk();
      Files.move(directory.resolve(id + ".backup"), directory.resolve(id));
    }

    boolean isConfirmedLeader() {
      return running
          && state.leadingTerm.stream().anyMatch(term -> replica.confirmLeadership(term).join());
    }

    private int listenOnPort(int port) throws IOException {
      NodeCredentials credentials =
          authority.issueCredentials(NodeIdentity.ofCoordinator(id), List.of());
      transport = new FilteringTransport(NettyTransport.create(credentials));
      return transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }
  }
}
