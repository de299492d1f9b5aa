package dev.freezeframe.api.run;

import java.util.List;

/** The epochs of a run, oldest first. */
public record RunHistory(List<HistoryEntry> history) {}
