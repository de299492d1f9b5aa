package dev.freezeframe.api.inspection;

import java.util.List;

/**
 * The channels of a run or of one task.
 *
 * @param complete whether the counters are all from one consistent cut
 * @param live whether the run is executing, so that the counters were read at different instants
 */
public record ChannelList(
    long epoch,
    boolean complete,
    boolean live,
    List<ChannelInfo> channels,
    List<UnavailablePart> unavailable) {}
