package dev.freezeframe.coordinator.storage;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.http.ApiException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PathList;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.files.BlobSource;
import dev.freezeframe.protocol.files.FileTrees;
import dev.freezeframe.workflow.ninja.DepfileParser;
import dev.freezeframe.workflow.ninja.NinjaPaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the tasks of a Ninja build that may have read sources which a restart replaces. */
final class BuildSourceReaders {
  private static final int MAX_CONCURRENT_DEPFILE_READS = 32;

  private final RunView run;
  private final StorageClient client;
  private final Map<String, WorkerState> workers;
  private final BuildWorkspace workspace;
  private final BlobSource submittedBlobs;
  private final SubmittedFiles submittedFiles;
  private final Map<String, String> resolvedPaths = new ConcurrentHashMap<>();

  BuildSourceReaders(RunView run, StorageClient client, Map<String, WorkerState> workers) {
    this.run = run;
    this.client = client;
    this.workers = workers;
    this.workspace = run.graph().getPlan().getSettings().getWorkspace();
    this.submittedBlobs =
        createBlobSource(run.header().getSourceBundles(0), "the submitted sources");
    this.submittedFiles = new SubmittedFiles(workspace, submittedBlobs);
  }

  /**
   * Gives each entry, whose path may also be relative to a source directory, its path in the build.
   */
  List<FileEntry> resolveSources(List<FileEntry> entries) throws IOException {
    List<FileEntry> resolved = new ArrayList<>();
    for (FileEntry entry : entries) {

      String path = locateSource(entry.getPath());
      checkReplaceable(path);
      resolved.add(entry.toBuilder().setPath(path).build());
    }
    return resolved;
  }

  /**
   * Returns every task except those that have succeeded and are known not to have read a source.
   */
  List<Integer> findReaders(List<FileEntry> sources) throws InterruptedException {
    List<String> paths = sources.stream().map(FileEntry::getPath).toList();
    Queue<Integer> readers = new ConcurrentLinkedQueue<>();
    ParallelTasks.runAll(
        IntStream.range(0, run.tasks().size()).boxed().toList(),
        MAX_CONCURRENT_DEPFILE_READS,
        task -> {
          if (mayHaveRead(task, paths)) {
            readers.add(task);
          }
        });
    return readers.stream().sorted().toList();
  }

  /** Prefers a file that exists to a new file in a directory that exists. */
  private String locateSource(String path) throws IOException {
    List<Path> candidates = new ArrayList<>();
    for (String directory :
        Stream.concat(
                Stream.of(workspace.getBuildDirectory()),
                workspace.getRootsList().stream().map(FileEntry::getPath))
            .toList()) {
      candidates.add(submittedFiles.resolveLinks(Path.of(directory).resolve(path)));
      if (submittedFiles.findEntry(candidates.getLast()).filter(FileEntry::hasFile).isPresent()) {
        return resolvePath(candidates.getLast().toString());
      }
    }
    // Only an absolute path says in which directory a new file belongs.
    Path file = candidates.getFirst();
    if (path.startsWith("/")
        && submittedFiles.findEntry(file).isEmpty()
        && submittedFiles
            .findEntry(file.resolve("..").normalize())
            .filter(FileEntry::hasDirectory)
            .isPresent()) {
      return resolvePath(path);
    }
    throw ApiException.createInvalidRequest("the build has no source file \"" + path + "\"");
  }

  private void checkReplaceable(String path) throws IOException {
    for (int task = 0; task < run.tasks().size(); task++) {
      TaskPlan plan = run.graph().getTask(task);
      if (plan.getOutputsList().contains(path) || findOutput(task, path).isPresent()) {
        throw WorkflowSourceReaders.createOutputRefusal(path, plan);
      }
    }
    PathList reusedSources =
        PathList.parseFrom(submittedBlobs.readContent(workspace.getReusedSources()));
    if (containsAny(reusedSources.getPathsList(), List.of(path))) {
      throw ApiException.createInvalidRequest(
          "cannot replace \""
              + path
              + "\": this run reuses outputs that an earlier build made from it. Edit the file and build again, or submit the build with --rebuild");
    }
  }

  private boolean mayHaveRead(int task, List<String> paths) {
    TaskPlan plan = run.graph().getTask(task);
    TaskState state = run.tasks().get(task);
    if (plan.getEdge().getPhony() && !state.hasOverride()) {
      return false;
    }
    Optional<FileEntry> depfile =
        findOutput(task, plan.getEdge().getDepfile()).filter(FileEntry::hasFile);
    if (depfile.isEmpty()) {
      return true;
    }
    try {
      ByteString text =
          createBlobSource(state.getCurrent().getResult().getSaved(), "a depfile")
              .readContent(depfile.get().getFile());
      return containsAny(plan.getSourcesList().stream().map(FileEntry::getPath).toList(), paths)
          || containsAny(DepfileParser.parseInputs(text.toStringUtf8()), paths);
    } catch (IOException | ApiException | IllegalArgumentException _) {
      // A depfile that is unreachable or malformed proves nothing.
      return true;
    }
  }

  /** Only an attempt that has succeeded has outputs. */
  private Optional<FileEntry> findOutput(int task, String path) {
    return run
        .tasks()
        .get(task)
        .getCurrent()
        .getResult()
        .getSaved()
        .getBundle()
        .getEntriesList()
        .stream()
        .filter(entry -> entry.getPath().equals(path))
        .findFirst();
  }

  private boolean containsAny(List<String> inputs, List<String> paths) throws IOException {
    for (String input : inputs) {
      String resolved = resolvePath(input);
      if (paths.stream().anyMatch(path -> FileTrees.isWithin(path, resolved))) {
        return true;
      }
    }
    return false;
  }

  private String resolvePath(String path) throws IOException {
    String resolved = resolvedPaths.get(path);
    if (resolved == null) {
      String buildDirectory = workspace.getBuildDirectory();
      resolved =
          NinjaPaths.unifyPath(
              buildDirectory,
              submittedFiles.resolveLinks(Path.of(buildDirectory).resolve(path)).toString());
      resolvedPaths.put(path, resolved);
    }
    return resolved;
  }

  private BlobSource createBlobSource(SavedBundle saved, String subject) {
    return Holders.createBlobSource(
        client, Holders.resolveAddresses(saved.getHoldersList(), workers), subject);
  }
}
