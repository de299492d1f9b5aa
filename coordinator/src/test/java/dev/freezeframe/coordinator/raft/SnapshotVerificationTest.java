package dev.freezeframe.coordinator.raft;

import static dev.freezeframe.coordinator.raft.ReplicaGroup.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import dev.freezeframe.coordinator.raft.ReplicaGroup.Member;
import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class SnapshotVerificationTest {
  enum Damage {
    INDEX,
    TERM,
    MEMBERS,
    CONTENT
  }

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = "CONTENT", mode = EnumSource.Mode.EXCLUDE)
  void replicaRefusesDamagedMetadata(Damage damage) throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 1)) {
      Member member = group.awaitLeader();
      group.commitEntries(600);
      waitUntil(() -> !listSnapshots(member).isEmpty());
      member.crash();
      damageSnapshots(member, damage);

      assertThatThrownBy(
              () -> RaftReplica.open(member.getOptions(), member.transport, member.state))
          .hasMessageContaining("does not match its checksum");
    }
  }

  @ParameterizedTest
  @EnumSource
  void followerCatchesUpFromALeaderWhoseSnapshotIsDamaged(Damage damage) throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 3)) {
      Member follower = group.getOthers(group.awaitLeader()).getFirst();
      follower.crash();
      List<Member> others = group.getOthers(follower);
      waitUntil(
          () -> {
            group.commitEntries(600);
            return others.stream().noneMatch(SnapshotVerificationTest::hasFirstSegment);
          });
      group.awaitConvergence();
      for (Member member : others) {
        // A snapshot that is still being written deletes its predecessor.
        await()
            .atMost(Duration.ofSeconds(30))
            .ignoreExceptions()
            .untilAsserted(() -> damageSnapshots(member, damage));
      }

      follower.start();

      group.awaitConvergence();
      assertThat(follower.state.failures).isEmpty();
    }
  }

  private static boolean hasFirstSegment(Member member) {
    return Files.exists(member.getOptions().directory().resolve("log/00000000000000000001.log"));
  }

  private static List<Path> listSnapshots(Member member) throws IOException {
    return LocalFiles.listChildren(member.getOptions().directory().resolve("snapshots")).stream()
        .filter(path -> path.getFileName().toString().startsWith("snapshot_"))
        .toList();
  }

  private static void damageSnapshots(Member member, Damage damage) throws IOException {
    for (Path snapshot : listSnapshots(member)) {
      var file = new ProtoBufFile(snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString());
      LocalSnapshotPbMeta.Builder table = file.<LocalSnapshotPbMeta>load().toBuilder();
      SnapshotMeta.Builder metadata = table.getMetaBuilder();
      switch (damage) {
        case INDEX -> metadata.setLastIncludedIndex(metadata.getLastIncludedIndex() + 1);
        case TERM -> metadata.setLastIncludedTerm(metadata.getLastIncludedTerm() + 1);
        case MEMBERS -> metadata.setPeers(0, metadata.getPeers(0).replace("tor-", "tor_"));
        case CONTENT -> Files.writeString(snapshot.resolve("state"), "corrupt", ISO_8859_1);
      }
      file.save(table.build(), false);
    }
  }
}
