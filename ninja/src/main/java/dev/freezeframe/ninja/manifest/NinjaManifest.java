package dev.freezeframe.ninja.manifest;

import dev.freezeframe.files.FileStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A parsed manifest with everything that it includes.
 *
 * @param poolDepths 0 means unlimited
 * @param files the manifest and its includes, each with the status of its real path before it was
 *     read
 * @param directoryInputs the paths that are written with a trailing "/"
 */
record NinjaManifest(
    List<NinjaEdge> edges,
    List<String> defaultTargets,
    Map<String, Integer> poolDepths,
    Map<Path, FileStatus> files,
    Set<String> directoryInputs,
    String logDirectory) {}
