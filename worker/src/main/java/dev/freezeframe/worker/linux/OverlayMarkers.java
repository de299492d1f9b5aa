package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The markers by which a layer of an overlay file system hides the layers below it. */
public final class OverlayMarkers {
  private static final int AT_FDCWD = -100;
  private static final int S_IFMT = 0xF000;
  private static final int S_IFCHR = 0x2000;

  /** The kernel's default limit for a redirect is 256 bytes. */
  private static final int MAX_ATTRIBUTE_BYTES = 4096;

  /** A mount in a user namespace uses the first, and a mount by root the second. */
  private static final List<String> ATTRIBUTE_PREFIXES =
      List.of("user.overlay.", "trusted.overlay.");

  /** The kernel adds these to upper directories. They do not change what a later mount shows. */
  private static final Pattern BOOKKEEPING_ATTRIBUTE =
      Pattern.compile("(user|trusted)\\.overlay\\.(impure|origin|uuid)");

  private OverlayMarkers() {}

  /** Creates the character device 0:0, which needs no privilege from Linux 5.8 on. */
  public static void createWhiteout(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      SystemCall.MKNODAT.invoke(
          AT_FDCWD, arena.allocateFrom(path.toString()).address(), S_IFCHR, 0);
    }
  }

  public static boolean isWhiteout(Path path) throws IOException {
    return ((int) Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS) & S_IFMT) == S_IFCHR
        && (long) Files.getAttribute(path, "unix:rdev", NOFOLLOW_LINKS) == 0;
  }

  /**
   * Returns whether {@code directory} replaces the lower directories instead of merging with them.
   */
  public static boolean isOpaque(Path directory) {
    return ATTRIBUTE_PREFIXES.stream()
        .anyMatch(prefix -> readAttribute(directory, prefix + "opaque").equals(Optional.of("y")));
  }

  /**
   * Returns the path that a renamed directory has in the lower layers: a name in its parent, or an
   * absolute path from the root of the overlay. Only a mount by root records it.
   */
  public static Optional<Path> findRedirect(Path directory) {
    return readAttribute(directory, "trusted.overlay.redirect").map(Path::of);
  }

  /** Returns the names of the extended attributes that can affect a task, such as an ACL's. */
  public static Set<String> listEffectiveAttributes(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long pathAddress = arena.allocateFrom(path.toString()).address();
      long length = SystemCall.LLISTXATTR.invoke(pathAddress, 0, 0);
      if (length == 0) {
        return Set.of();
      }
      MemorySegment names = arena.allocate(length);
      SystemCall.LLISTXATTR.invoke(pathAddress, names.address(), length);
      return Arrays.stream(new String(names.toArray(JAVA_BYTE), UTF_8).split("\0"))
          .filter(BOOKKEEPING_ATTRIBUTE.asMatchPredicate().negate())
          .collect(Collectors.toSet());
    }
  }

  private static Optional<String> readAttribute(Path path, String name) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(MAX_ATTRIBUTE_BYTES + 1);
      long length =
          SystemCall.LGETXATTR.tryInvoke(
              arena.allocateFrom(path.toString()).address(),
              arena.allocateFrom(name).address(),
              value.address(),
              MAX_ATTRIBUTE_BYTES);
      return length < 0 ? Optional.empty() : Optional.of(value.getString(0));
    }
  }
}
