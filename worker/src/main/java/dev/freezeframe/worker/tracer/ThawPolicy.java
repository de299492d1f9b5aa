package dev.freezeframe.worker.tracer;

import java.util.OptionalLong;

/**
 * How the calls of a stop are treated before its thaw.
 *
 * @param suspectsDescriptors whether a blocked call counts as interrupted if another thread can
 *     have replaced its descriptor
 * @param sleepExtensionStartNanos when the stop began, if sleeps are to exclude the time since then
 */
public record ThawPolicy(boolean suspectsDescriptors, OptionalLong sleepExtensionStartNanos) {}
