package dev.freezeframe.client.toolchain;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Toolchain;
import dev.freezeframe.protocol.ToolchainSurvey.Group;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Chooses among the versions that groups of workers have. Free of I/O. */
final class ToolchainChoice {
  /** The most preferred first. */
  private final List<Group> groups;

  /**
   * Prefers the workers that agree with {@code client} on the earliest of {@code names}, and among
   * those the group with the most slots. {@code groups} must not be empty.
   */
  ToolchainChoice(List<Group> groups, Toolchain client, List<String> names) {
    this.groups =
        groups.stream()
            .sorted(
                Comparator.comparing(
                        (Group group) -> flagDifferences(group.getToolchain(), client, names),
                        Arrays::compare)
                    .thenComparing(Group::getSlotCount, Comparator.reverseOrder()))
            .toList();
  }

  /**
   * Returns the versions of {@code names} in the first group that has the most of {@code programs}.
   * A file that this group lacks is not required, because a task may install it.
   */
  Toolchain.Builder selectToolchain(List<String> programs, Collection<String> names) {
    Toolchain reference =
        groups.stream()
            .map(Group::getToolchain)
            .max(
                Comparator.comparingLong(
                    toolchain -> programs.stream().filter(toolchain::containsDigests).count()))
            .orElseThrow();
    Toolchain.Builder selected = Toolchain.newBuilder();
    names.forEach(
        name -> findDigest(reference, name).ifPresent(digest -> selected.putDigests(name, digest)));
    for (Group group : groups) {
      if (!listDifferences(selected.build(), group.getToolchain()).isEmpty()) {
        selected.addAllExcludedWorkers(group.getWorkersList());
      }
    }
    return selected;
  }

  /** Returns the names in {@code expected} that are missing or different in {@code actual}. */
  static List<String> listDifferences(Toolchain expected, Toolchain actual) {
    return expected.getDigestsMap().keySet().stream()
        .filter(name -> !findDigest(expected, name).equals(findDigest(actual, name)))
        .toList();
  }

  private static boolean[] flagDifferences(Toolchain group, Toolchain client, List<String> names) {
    boolean[] differs = new boolean[names.size()];
    for (int index = 0; index < differs.length; index++) {
      String name = names.get(index);
      differs[index] =
          client.containsDigests(name) && !findDigest(group, name).equals(findDigest(client, name));
    }
    return differs;
  }

  private static Optional<ByteString> findDigest(Toolchain toolchain, String name) {
    return Optional.ofNullable(toolchain.getDigestsMap().get(name));
  }
}
