package dev.freezeframe.dap;

import dev.freezeframe.workflow.InvalidWorkflowException;
import dev.freezeframe.workflow.TaskOutline;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.eclipse.lsp4j.debug.Source;
import org.eclipse.lsp4j.debug.StackFrame;

/** The workflow file that the editor shows. It is read again whenever it has been saved. */
final class WorkflowSource {
  private Optional<Path> file = Optional.empty();
  private CompletableFuture<Void> firstLoad = CompletableFuture.completedFuture(null);
  private int firstLineNumber = 1;
  private int firstColumnNumber = 1;
  private boolean usesUris;
  private Optional<Runnable> frameInvalidator = Optional.empty();
  private boolean invalidationScheduled;
  private Optional<FileTime> parsedModificationTime = Optional.empty();
  private Map<String, TaskOutline> originalOutlines = Map.of();
  private Map<String, TaskOutline> outlines = Map.of();

  void setFirstLineNumber(int firstLineNumber) {
    this.firstLineNumber = firstLineNumber;
  }

  void setFirstColumnNumber(int firstColumnNumber) {
    this.firstColumnNumber = firstColumnNumber;
  }

  void setUsesUris(boolean usesUris) {
    this.usesUris = usesUris;
  }

  /**
   * Lets frames omit their line until the file has been read, and then runs {@code invalidator}.
   */
  void setFrameInvalidator(Runnable invalidator) {
    frameInvalidator = Optional.of(invalidator);
  }

  /** Reads the file in the background, so that a large one does not delay the first stop. */
  void openFile(Path path, Consumer<Exception> onFailure) {
    file = Optional.of(path.toAbsolutePath());
    firstLoad =
        CompletableFuture.runAsync(
            () -> {
              try {
                reloadIfModified();
                originalOutlines = outlines;
              } catch (IOException | InvalidWorkflowException e) {
                onFailure.accept(e);
              }
            });
  }

  boolean isWorkflowFile(Source source) {
    try {
      return file.isPresent()
          && source.getPath() != null
          && Files.isSameFile(
              file.get(),
              usesUris ? Path.of(URI.create(source.getPath())) : Path.of(source.getPath()));
    } catch (IOException | IllegalArgumentException | FileSystemNotFoundException _) {
      return false;
    }
  }

  /** Resolves a path that the engineer typed against the directory of the workflow file. */
  Path resolvePath(String path) {
    return file.map(workflowFile -> workflowFile.resolveSibling(path)).orElse(Path.of(path));
  }

  Optional<TaskOutline> findTaskAtLine(int editorLine) {
    int line = editorLine - firstLineNumber + 1;
    return getLastValidOutlines().values().stream()
        .filter(outline -> outline.containsLine(line))
        .findFirst();
  }

  int getEditorLine(TaskOutline outline) {
    return outline.firstLine() - 1 + firstLineNumber;
  }

  void locateFrame(StackFrame frame, String task) {
    if (frameInvalidator.isPresent() && !firstLoad.isDone()) {
      scheduleInvalidation(frameInvalidator.get());
      return;
    }
    TaskOutline outline = getLastValidOutlines().get(task);
    if (outline != null) {
      Source source = new Source();
      source.setName(file.orElseThrow().getFileName().toString());
      source.setPath(
          usesUris ? file.orElseThrow().toUri().toString() : file.orElseThrow().toString());
      frame.setSource(source);
      frame.setLine(getEditorLine(outline));
      frame.setColumn(firstColumnNumber);
    }
  }

  private void scheduleInvalidation(Runnable invalidator) {
    if (!invalidationScheduled) {
      invalidationScheduled = true;
      var _ = firstLoad.thenRun(invalidator);
    }
  }

  /** Returns the task as it was when the session began. */
  Optional<TaskOutline> findOriginalTask(String task) {
    firstLoad.join();
    return Optional.ofNullable(originalOutlines.get(task));
  }

  /** Returns the task as it is saved now, or throws if the file has become invalid. */
  Optional<TaskOutline> readSavedTask(String task) throws IOException {
    firstLoad.join();
    reloadIfModified();
    return Optional.ofNullable(outlines.get(task));
  }

  private Map<String, TaskOutline> getLastValidOutlines() {
    firstLoad.join();
    try {
      reloadIfModified();
    } catch (IOException | InvalidWorkflowException _) {
      // The engineer is in the middle of an edit. The lines of the last valid version are close.
    }
    return outlines;
  }

  private void reloadIfModified() throws IOException {
    if (file.isEmpty()) {
      return;
    }
    Optional<FileTime> modificationTime = Optional.of(Files.getLastModifiedTime(file.get()));
    if (!modificationTime.equals(parsedModificationTime)) {
      Map<String, TaskOutline> parsed = new LinkedHashMap<>();
      WorkflowReader.readOutlines(file.get())
          .forEach(outline -> parsed.put(outline.task(), outline));
      outlines = parsed;
      parsedModificationTime = modificationTime;
    }
  }
}
