package dev.freezeframe.protocol;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32C;

/** The hashes by which the reads of one task are matched with the changes of another. */
public final class PathIds {
  /** The IDs of a result without observations, which every change matches. */
  public static final List<Long> UNKNOWN_READS = List.of(computePathId("\0"));

  private PathIds() {}

  /** {@code path} is relative to the build directory if it lies inside it. */
  public static long computePathId(String path) {
    var checksum = new CRC32C();
    checksum.update(path.getBytes(StandardCharsets.UTF_8));
    return (long) path.hashCode() << Integer.SIZE | checksum.getValue();
  }

  /** Returns the ID that a listing of the directory which contains {@code path} has. */
  public static long computeParentListingId(String path) {
    int separatorIndex = path.lastIndexOf('/');
    return computeListingId(separatorIndex < 0 ? "." : path.substring(0, separatorIndex));
  }

  /** Returns the ID that matches a change of any entry of {@code directory}. */
  public static long computeListingId(String directory) {
    return computePathId(directory + "/");
  }
}
