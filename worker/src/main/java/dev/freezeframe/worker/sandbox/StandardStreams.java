package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.Descriptor;

/** The standard descriptors of a command, which the caller keeps owning. */
public record StandardStreams(Descriptor input, Descriptor output, Descriptor error) {}
