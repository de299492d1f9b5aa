package dev.freezeframe.workflow.ninja;

import java.util.List;
import java.util.Map;

/**
 * A parsed manifest with everything that it includes.
 *
 * @param poolDepths 0 means unlimited
 */
record NinjaManifest(
    List<NinjaEdge> edges, List<String> defaultTargets, Map<String, Integer> poolDepths) {}
