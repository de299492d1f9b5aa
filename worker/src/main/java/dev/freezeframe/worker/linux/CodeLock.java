package dev.freezeframe.worker.linux;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the worker's code in memory. A build's outputs otherwise displace it from the page cache,
 * and the rare paths of a stop then wait for the very disk that has made them necessary.
 */
public final class CodeLock {
  private static final int MLOCK_ONFAULT = 1;
  private static final int MADV_POPULATE_READ = 22;

  /** A readable mapping of a native library, a class cache or the JDK's image. */
  private static final Pattern CODE_MAPPING =
      Pattern.compile(
          "(?<start>\\p{XDigit}+)-(?<end>\\p{XDigit}+) r\\S+ \\S+ \\S+ \\d+ +"
              + "(?<path>/.*(\\.so[.\\d]*|\\.aot|\\.jsa|/lib/modules))");

  /** The JDK's image has 140 MB, and begins with its index and the packages java.* and jdk.*. */
  private static final long MAX_IMAGE_BYTES = 20 << 20;

  private CodeLock() {}

  /**
   * Locks the native libraries, the class caches and the jars of {@code classes}. That takes
   * CAP_IPC_LOCK or an RLIMIT_MEMLOCK of about 150 MiB, which the workers of a machine share.
   */
  public static void lockCode(List<Class<?>> classes) throws IOException {
    for (Class<?> member : classes) {
      // A class from the cache has no code source. This lookup also reads the index of each jar.
      URL resource = requireNonNull(member.getResource(member.getSimpleName() + ".class"));
      if (resource.openConnection() instanceof JarURLConnection connection) {
        // The first inflation loads a native library, which is then locked with the others.
        connection.getInputStream().close();
        lockFile(Path.of(URI.create(connection.getJarFileURL().toString())));
      }
    }
    for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
      Matcher mapping = CODE_MAPPING.matcher(line);
      if (mapping.matches()) {
        long start = Long.parseUnsignedLong(mapping.group("start"), 16);
        long byteCount = Long.parseUnsignedLong(mapping.group("end"), 16) - start;
        boolean isImage = mapping.group("path").endsWith("/lib/modules");
        lockRange(start, isImage ? Math.min(byteCount, MAX_IMAGE_BYTES) : byteCount);
      }
    }
  }

  private static void lockFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      MemorySegment mapping =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global());
      lockRange(mapping.address(), mapping.byteSize());
    }
  }

  /** A plain {@code mlock} would make a private copy of every writable page. */
  private static void lockRange(long address, long byteCount) throws ErrnoException {
    SystemCall.MLOCK2.invoke(address, byteCount, MLOCK_ONFAULT);
    // Before Linux 5.14 this fails, and pages are locked only once they have been used.
    SystemCall.MADVISE.tryInvoke(address, byteCount, MADV_POPULATE_READ);
  }
}
