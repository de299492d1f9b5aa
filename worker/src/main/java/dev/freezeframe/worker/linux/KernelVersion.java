package dev.freezeframe.worker.linux;

import java.lang.module.ModuleDescriptor.Version;

/** The release of the running kernel. */
public final class KernelVersion {
  private KernelVersion() {}

  public static boolean isAtLeast(String minVersion) {
    String version = System.getProperty("os.version").replaceFirst("[^0-9.].*", "");
    return Version.parse(version).compareTo(Version.parse(minVersion)) >= 0;
  }
}
