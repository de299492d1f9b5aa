package dev.freezeframe.worker.linux;

import java.util.List;

/**
 * A program to start in a new process group, with default signal dispositions and an environment
 * that holds only {@code PATH}.
 *
 * @param arguments the program, which is looked up in {@code PATH}, and its arguments
 * @param descriptors the child's descriptors, by number from 0; it inherits no others
 * @param newSession whether the child also leads a new session
 */
public record SpawnRequest(
    List<String> arguments, List<Descriptor> descriptors, boolean newSession) {}
