package dev.freezeframe.api.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A user's limits, of which null means none.
 *
 * @param slots the CPU slots that the user's runs may use together
 * @param storageBytes the size of the user's finished runs beyond which submissions are refused
 */
public record Quota(@Nullable Integer slots, @Nullable Long storageBytes) {}
