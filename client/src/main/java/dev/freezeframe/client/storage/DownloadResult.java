package dev.freezeframe.client.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The number of files and symbolic links that a download wrote, and their total size.
 *
 * @param backupDirectory holds the user's files that were in the way, and stale outputs
 * @param otherRuns the runs whose outputs remain in the directory after a partial download
 * @param supersededPaths the remaining outputs of the same run that are not known to be current
 */
public record DownloadResult(
    int fileCount,
    long sizeBytes,
    @Nullable String backupDirectory,
    List<String> otherRuns,
    List<String> supersededPaths) {}
