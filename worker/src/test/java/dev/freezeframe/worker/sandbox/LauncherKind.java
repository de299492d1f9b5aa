package dev.freezeframe.worker.sandbox;

/**
 * The combinations of isolation and the fallback for untraceable threads. All pass the same tests.
 */
public enum LauncherKind {
  NAMESPACES_SIGNAL(true, false),
  NAMESPACES_CGROUP(true, true),
  SUBREAPER_SIGNAL(false, false),
  SUBREAPER_CGROUP(false, true);

  public final boolean namespaces;
  public final boolean cgroup;

  LauncherKind(boolean namespaces, boolean cgroup) {
    this.namespaces = namespaces;
    this.cgroup = cgroup;
  }
}
