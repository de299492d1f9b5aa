package dev.freezeframe.workflow.ninja;

import java.util.List;
import java.util.Map;

/**
 * A parsed manifest with everything that it includes.
 *
 * @param producers the edge of each output, by its canonical path as written
 * @param poolDepths 0 means unlimited
 * @param variables those of the top-level file
 */
public record NinjaManifest(
    List<NinjaEdge> edges,
    Map<String, NinjaEdge> producers,
    List<String> defaultTargets,
    Map<String, Integer> poolDepths,
    Map<String, String> variables) {}
