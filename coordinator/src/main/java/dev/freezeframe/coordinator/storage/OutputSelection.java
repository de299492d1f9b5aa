package dev.freezeframe.coordinator.storage;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.storage.DownloadRequest;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Incarnation;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A part of a saved output that a download asks for.
 *
 * @param path the path of {@code output}, or a path inside it
 */
record OutputSelection(
    AttemptId attempt, List<Incarnation> holders, FileEntry output, String path) {
  /**
   * Selects the outputs of current attempts at or around {@code paths}, or all if there are none.
   */
  static List<OutputSelection> selectOutputs(RunView run, List<String> paths) {
    NavigableMap<String, OutputSelection> outputs = new TreeMap<>();
    boolean hasSharedWorkspace = run.graph().hasSharedWorkspace();
    for (FinalOutputs.Output output : FinalOutputs.listOutputs(run)) {
      // A Ninja build has absolute paths outside its build directory.
      String path = normalizePath(output.entry().getPath(), hasSharedWorkspace);
      outputs.put(
          path,
          new OutputSelection(
              run.getCurrentAttempt(output.task()),
              run.tasks().get(output.task()).getCurrent().getResult().getSaved().getHoldersList(),
              output.entry().toBuilder().setPath(path).build(),
              path));
    }
    if (hasSharedWorkspace) {
      // Its directory entries are empty, and the files in them are outputs of their own.
      outputs.values().stream()
          .filter(selection -> selection.output().hasDirectory())
          .map(OutputSelection::path)
          .filter(path -> !outputs.subMap(path + "/", path + "0").isEmpty())
          .toList()
          .forEach(outputs::remove);
    }
    if (paths.isEmpty()) {
      return List.copyOf(outputs.values());
    }
    return paths.stream()
        .flatMap(path -> selectPath(outputs, normalizePath(path, hasSharedWorkspace)).stream())
        .distinct()
        .toList();
  }

  static ApiException createNotFound(String path) {
    return new ApiException(ErrorCode.NOT_FOUND, "the run has no saved output \"" + path + "\"");
  }

  private static Collection<OutputSelection> selectPath(
      NavigableMap<String, OutputSelection> outputs, String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      OutputSelection enclosing = outputs.get(path.substring(0, end));
      if (enclosing != null) {
        return List.of(
            new OutputSelection(
                enclosing.attempt(), enclosing.holders(), enclosing.output(), path));
      }
    }
    // '0' follows '/', so this range is everything below the directory.
    Collection<OutputSelection> below =
        (path.isEmpty() ? outputs : outputs.subMap(path + "/", path + "0")).values();
    if (below.isEmpty()) {
      throw createNotFound(path);
    }
    return below;
  }

  private static String normalizePath(String path, boolean hasSharedWorkspace) {
    String prefix =
        hasSharedWorkspace && path.startsWith("/") ? DownloadRequest.ABSOLUTE_PATH_DIRECTORY : "";
    return Arrays.stream((prefix + path).split("/"))
        .filter(name -> !name.isEmpty() && !name.equals("."))
        .collect(Collectors.joining("/"));
  }
}
