package dev.freezeframe.worker.sandbox;

/**
 * What a launcher can do on its machine.
 *
 * @param freezerName {@code ptrace} or {@code ptrace+cgroup}
 * @param namespaces whether sandboxes have their own mount and PID namespaces
 * @param overlays whether a specification may contain {@link OverlayMount}s
 * @param overlayRedirects whether a task can rename a directory of an overlay's lower layer
 */
public record SandboxCapabilities(
    String freezerName, boolean namespaces, boolean overlays, boolean overlayRedirects) {}
