package dev.freezeframe.ninja.result;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A publication makes a directory newer than all outputs, so {@code ninja} would repeat the edges
 * that declare it as an input. Such a directory gets the time of the last edge that has changed it.
 */
final class InputDirectoryTimes {
  private static final FileTime MIN_TIME = FileTime.from(0, TimeUnit.NANOSECONDS);

  private record ChangedDirectory(FileTime earlierTime, List<BuildEdge> writers) {}

  private final RunContext context;
  private final Map<Path, ChangedDirectory> directories = new HashMap<>();

  /** Call it before the outputs of {@code results} are written. */
  InputDirectoryTimes(RunContext context, List<StagedResult> results) throws IOException {
    this.context = context;
    Map<String, List<BuildEdge>> writersByDirectory = new HashMap<>();
    for (StagedResult staged : results) {
      if (staged.result().getOutputsCount() > 0 && !staged.isDebugResult()) {
        Set<String> parents = new HashSet<>();
        for (FileEntry output : context.listOutputs(staged)) {
          parents.add(
              context.graph().unifyPath(Path.of(output.getPath()).resolveSibling("").toString()));
        }
        for (BuildEdge edge : context.findEdge(staged).stream().toList()) {
          parents.forEach(
              parent ->
                  writersByDirectory.computeIfAbsent(parent, _ -> new ArrayList<>()).add(edge));
        }
      }
    }
    for (BuildEdge edge : context.graph().getEdges()) {
      for (String input : edge.inputs()) {
        List<BuildEdge> writers = writersByDirectory.remove(input);
        if (writers != null) {
          directories.put(resolvePath(input), new ChangedDirectory(readTime(input), writers));
        }
      }
    }
  }

  /** Call it after the outputs have been written. */
  void restoreTimes() throws IOException {
    for (Map.Entry<Path, ChangedDirectory> directory : directories.entrySet()) {
      List<FileTime> times = new ArrayList<>(List.of(directory.getValue().earlierTime()));
      for (BuildEdge writer : directory.getValue().writers()) {
        times.add(readTime(writer.getName()));
      }
      // A writer without an output has no time, so the directory keeps that of the publication.
      if (times.lastIndexOf(MIN_TIME) <= 0) {
        try {
          Files.setLastModifiedTime(
              directory.getKey(), times.stream().max(Comparator.naturalOrder()).orElseThrow());
        } catch (FileSystemException _) {
          // The directory has been deleted, or belongs to another user.
        }
      }
    }
  }

  private FileTime readTime(String path) throws IOException {
    Path file = resolvePath(path);
    return Files.exists(file) ? Files.getLastModifiedTime(file) : MIN_TIME;
  }

  private Path resolvePath(String path) {
    return context.graph().getBuildDirectory().resolve(path);
  }
}
