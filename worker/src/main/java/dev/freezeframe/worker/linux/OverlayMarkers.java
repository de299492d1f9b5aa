package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The markers by which a layer of an overlay file system hides the layers below it. */
public final class OverlayMarkers {
  private static final int AT_FDCWD = -100;
  private static final int S_IFMT = 0xF000;
  private static final int S_IFCHR = 0x2000;

  /** A mount in a user namespace uses the first, and a mount by root the second. */
  private static final List<String> OPAQUE_ATTRIBUTES =
      List.of("user.overlay.opaque", "trusted.overlay.opaque");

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
    try (Arena arena = Arena.ofConfined()) {
      long pathAddress = arena.allocateFrom(directory.toString()).address();
      MemorySegment value = arena.allocate(1);
      return OPAQUE_ATTRIBUTES.stream()
          .anyMatch(
              name ->
                  SystemCall.LGETXATTR.tryInvoke(
                              pathAddress, arena.allocateFrom(name).address(), value.address(), 1)
                          == 1
                      && value.get(JAVA_BYTE, 0) == 'y');
    }
  }
}
