package dev.freezeframe.files;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Creates symbolic links with exactly their target, from which a {@link Path} would drop slashes.
 */
public final class SymbolicLinks {
  private SymbolicLinks() {}

  public static void createLink(Path link, String target) throws IOException {
    createLink(link, target, Path.of(target));
  }

  /** {@code normalizedTarget} is {@code target} as a path. */
  static void createLink(Path link, String target, Path normalizedTarget) throws IOException {
    if (normalizedTarget.toString().equals(target)) {
      Files.createSymbolicLink(link, normalizedTarget);
    } else if (callSymlink(target, link.toString()) != 0) {
      // The same call through the JDK throws the exception for the error number.
      Files.delete(Files.createSymbolicLink(link, normalizedTarget));
      throw new IOException("cannot create the link " + link + " to \"" + target + "\"");
    }
  }

  @SuppressWarnings("restricted")
  private static int callSymlink(String target, String link) {
    Linker linker = Linker.nativeLinker();
    MethodHandle symlink =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("symlink"),
            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      return (int) symlink.invokeExact(encodePath(target, arena), encodePath(link, arena));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call symlink", e);
    }
  }

  private static MemorySegment encodePath(String path, Arena arena) {
    Charset charset = Charset.forName(System.getProperty("sun.jnu.encoding"));
    return arena.allocateFrom(ValueLayout.JAVA_BYTE, (path + "\0").getBytes(charset));
  }
}
