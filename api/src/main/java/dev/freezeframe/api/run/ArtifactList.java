package dev.freezeframe.api.run;

import java.util.List;

/** The artifacts of a run, in task order. */
public record ArtifactList(List<ArtifactInfo> artifacts) {}
