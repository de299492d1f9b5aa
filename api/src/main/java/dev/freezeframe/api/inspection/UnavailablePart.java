package dev.freezeframe.api.inspection;

/**
 * An attempt whose part of the cut could not be read.
 *
 * @param reason why it is missing from the freeze, or part_unreadable or messages_unreadable if
 *     neither its worker nor the holder of a copy answered
 */
public record UnavailablePart(String task, int attempt, String worker, String reason) {}
