package dev.freezeframe.worker.disturbance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Confirms that an executable is the tool that its name suggests, by a string in that tool. */
final class ToolSignatures {
  /** Compilers copy none of these into the programs that they build. */
  private static final List<String> BUILD_TOOL_SIGNATURES =
      List.of(
          "COLLECT_GCC",
          "GCC_EXEC_PREFIX",
          "GNUTARGET",
          "libbfd",
          "GNU assembler",
          "GNU gold",
          "libLLVM",
          "LLVM ERROR",
          "librustc_driver",
          "RUSTUP_FORCE_ARG0",
          "libjli",
          "NASMENV",
          "yasm: ",
          "NVIDIA (R)",
          "libprotoc",
          "FLEX_SCANNER",
          "BISON_PKGDATADIR",
          "M4PATH",
          "CCACHE_",
          "MAKELEVEL",
          "NINJA_STATUS",
          "mold: ",
          "cmd/internal/objabi");

  private static final int CHUNK_BYTES = 1 << 18;
  private static final int MAX_SIGNATURE_LENGTH = 32;
  private static final int MAX_CACHED_FILE_COUNT = 1024;

  private record Key(ProgramKind kind, Map<String, Object> fileVersion) {}

  private static final Map<Key, Boolean> CACHE = new ConcurrentHashMap<>();

  private ToolSignatures() {}

  /** Returns false if {@code executable} is unreadable. Thread-safe, and can block. */
  static boolean hasSignature(Path executable, ProgramKind kind) {
    try {
      var key = new Key(kind, Files.readAttributes(executable, "unix:dev,ino,ctime,size"));
      if (CACHE.size() >= MAX_CACHED_FILE_COUNT) {
        CACHE.clear();
      }
      Boolean found = CACHE.get(key);
      if (found == null) {
        found = containsAny(executable, listSignatures(kind));
        CACHE.put(key, found);
      }
      return found;
    } catch (IOException _) {
      return false;
    }
  }

  private static List<String> listSignatures(ProgramKind kind) {
    return switch (kind) {
      case BUILD_TOOL -> BUILD_TOOL_SIGNATURES;
      case SHELL -> List.of("OPTIND");
      case PYTHON -> List.of("Py_BytesMain", "Py_Main", "libpython");
      case CMAKE -> List.of("CMAKE_ROOT");
      case JVM -> List.of("libjli");
      case EVENT_LOOP -> List.of("NODE_OPTIONS", "libnode", "CMAKE_ROOT", "CARGO_HOME");
      case UTILITY, AWK, TIMEOUT, OTHER -> List.of();
    };
  }

  private static boolean containsAny(Path file, List<String> signatures) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      String text = "";
      for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = input.readNBytes(CHUNK_BYTES)) {
        text =
            text.substring(Math.max(0, text.length() - MAX_SIGNATURE_LENGTH))
                + new String(chunk, ISO_8859_1);
        if (signatures.stream().anyMatch(text::contains)) {
          return true;
        }
      }
      return false;
    }
  }
}
