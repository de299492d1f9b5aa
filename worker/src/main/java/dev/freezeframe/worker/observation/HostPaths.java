package dev.freezeframe.worker.observation;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.worker.sandbox.SandboxLauncher;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The files of a worker's machine that differ between machines and do not determine outputs. */
final class HostPaths {
  static final String SANDBOX_ROOT = SandboxLauncher.SANDBOX_ROOT.toString();

  private static final List<String> OMITTED_TREES =
      List.of(
          SANDBOX_ROOT,
          "/dev",
          "/proc",
          "/run",
          "/sys",
          "/var/run",
          // The libraries that it locates are observed.
          "/etc/ld.so.cache",
          // The machine, its users and its network.
          "/etc/gai.conf",
          "/etc/group",
          "/etc/host.conf",
          "/etc/hostname",
          "/etc/hosts",
          "/etc/machine-id",
          "/etc/mtab",
          "/etc/nsswitch.conf",
          "/etc/passwd",
          "/etc/resolv.conf",
          "/var/lib/sss",
          // Time zones and translations.
          "/etc/locale.alias",
          "/etc/localtime",
          "/etc/timezone",
          "/usr/lib/locale",
          "/usr/share/locale",
          "/usr/share/locale-langpack",
          "/usr/share/zoneinfo");

  /** Parts of the omitted trees in which users keep ordinary files, such as an SDK. */
  private static final Pattern ORDINARY_TREE =
      Pattern.compile(
          "(/dev/shm|/run/(shm|media|mnt|host|secrets|current-system|opengl-driver))(/.*)?",
          Pattern.DOTALL);

  /** The caches of tools that also look at the files from which an entry was derived. */
  private static final List<String> CACHE_DIRECTORIES =
      List.of("/__pycache__/", "/.cache/ccache/", "/.ccache/", "/.cache/go-build/");

  private HostPaths() {}

  /** Returns where {@code environment} has moved such caches. */
  static List<String> listCacheDirectories(Map<String, String> environment) {
    List<String> directories = new ArrayList<>();
    for (String variable : List.of("CCACHE_DIR", "CCACHE_TEMPDIR", "GOCACHE")) {
      String directory = environment.getOrDefault(variable, "");
      if (directory.startsWith("/")) {
        directories.add(Path.of(directory).normalize().toString());
      }
    }
    return directories;
  }

  /** Returns whether the kernel generates the content of {@code path} at each read. */
  static boolean isKernelFile(String path) {
    return Stream.of("/dev", "/proc", "/sys").anyMatch(tree -> FileTrees.isWithin(path, tree))
        && !ORDINARY_TREE.matcher(path).matches();
  }

  static boolean isOmitted(String path) {
    for (String tree : OMITTED_TREES) {
      if (FileTrees.isWithin(path, tree) && !ORDINARY_TREE.matcher(path).matches()) {
        return true;
      }
    }
    String directory = path + "/";
    for (String cache : CACHE_DIRECTORIES) {
      if (directory.contains(cache)) {
        return true;
      }
    }
    return false;
  }
}
