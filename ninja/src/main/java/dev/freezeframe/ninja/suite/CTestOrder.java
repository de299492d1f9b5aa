package dev.freezeframe.ninja.suite;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.result.StagedResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * CTest runs tests in their order, so one can read the file of another without {@code DEPENDS}. Its
 * task gets the submitted version instead, which an earlier run has left.
 */
public final class CTestOrder {
  private record Write(String task, FileEntry output) {}

  private CTestOrder() {}

  /** Throws if a test has read the submitted version of a file that an earlier test has changed. */
  public static void checkReads(BuildGraph graph, List<StagedResult> results, FileView submitted)
      throws IOException {
    if (MesonSuite.isMesonBuild(graph)) {
      return;
    }
    Map<String, Write> earlierWrites = new HashMap<>();
    for (StagedResult test :
        results.stream()
            .filter(staged -> graph.findProducer(staged.result().getTaskName()).isEmpty())
            .sorted(Comparator.comparingInt(staged -> staged.result().getTask()))
            .toList()) {
      String name = test.result().getTaskName();
      Map<String, Write> writes = new HashMap<>();
      for (FileEntry output : test.result().getOutputsList()) {
        String path = graph.getBuildDirectory().resolve(output.getPath()).normalize().toString();
        writes.put(path, new Write(name, output));
      }
      for (Observation read : test.observations().orElse(List.of())) {
        Write write = earlierWrites.get(read.getPath());
        // The coordinator orders the writers of one file.
        if (write != null
            && !writes.containsKey(read.getPath())
            && isOutdated(read, write.output(), submitted)) {
          throw new IOException(
              "the result of \"%s\" does not count, because it read %s as it was before \"%s\" changed it. Add that test to its DEPENDS, or repeat the command"
                  .formatted(name, read.getPath(), write.task()));
        }
      }
      earlierWrites.putAll(writes);
    }
  }

  private static boolean isOutdated(Observation read, FileEntry written, FileView submitted)
      throws IOException {
    return read.getKind() == Observation.Kind.ENTRY
        && (read.getType() == Observation.Type.FILE
            || read.getType() == Observation.Type.EXECUTABLE)
        && !read.getDetail().equals(written.getFile().getSha256())
        && Observations.findDifference(List.of(read), submitted).isEmpty();
  }
}
