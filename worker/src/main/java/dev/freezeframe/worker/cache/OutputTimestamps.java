package dev.freezeframe.worker.cache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the times that an archiver or a linker has embedded in its output. */
final class OutputTimestamps {
  private static final String ARCHIVE_MAGIC = "!<arch>\n";
  private static final String THIN_ARCHIVE_MAGIC = "!<thin>\n";

  /** A Windows executable has its link time. */
  private static final String WINDOWS_MAGIC = "MZ";

  private static final int MEMBER_HEADER_BYTES = 60;

  /** A member's name and size, if its date is 0 or blank. See ar(5). */
  private static final Pattern UNDATED_HEADER =
      Pattern.compile("(.{16})[0 ] {11}.{20}(\\d{1,10}) *`\n", Pattern.DOTALL);

  /** The members whose content even a thin archive has. */
  private static final Set<String> TABLE_NAMES = Set.of("/", "//", "/SYM64/");

  private OutputTimestamps() {}

  /** A malformed archive counts as having one. */
  static boolean hasTimestamp(InputStream content) throws IOException {
    String magic = readText(content, ARCHIVE_MAGIC.length());
    if (!magic.equals(ARCHIVE_MAGIC) && !magic.equals(THIN_ARCHIVE_MAGIC)) {
      return magic.startsWith(WINDOWS_MAGIC);
    }
    for (String text = readText(content, MEMBER_HEADER_BYTES);
        !text.isEmpty();
        text = readText(content, MEMBER_HEADER_BYTES)) {
      Matcher header = UNDATED_HEADER.matcher(text);
      if (!header.matches()) {
        return true;
      }
      if (magic.equals(ARCHIVE_MAGIC) || TABLE_NAMES.contains(header.group(1).strip())) {
        long sizeBytes = Long.parseLong(header.group(2));
        content.skipNBytes(sizeBytes + sizeBytes % 2);
      }
    }
    return false;
  }

  private static String readText(InputStream content, int byteCount) throws IOException {
    return new String(content.readNBytes(byteCount), ISO_8859_1);
  }
}
