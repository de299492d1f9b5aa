package dev.freezeframe.faults.check;

import dev.freezeframe.faults.history.Event.Drain;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.RunListing;
import java.util.List;

/** The events of a history that belong to no single run. */
record ClusterEvents(List<Outage> outages, List<Drain> drains, List<RunListing> runListings) {}
