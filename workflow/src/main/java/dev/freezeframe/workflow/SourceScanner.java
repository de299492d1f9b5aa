package dev.freezeframe.workflow;

import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Computes the content digests of a workflow's source inputs. */
@FunctionalInterface
public interface SourceScanner {
  /**
   * Returns one entry for each of the distinct {@code paths}, which are relative to {@code
   * directory}.
   */
  List<FileEntry> scanSources(Path directory, List<String> paths) throws IOException;
}
