package dev.freezeframe.ninja.result;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.action.DigestCache;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps debugging changes out of later builds. A debug result is that of a task with {@code exec},
 * a restart's override or a replaced source, or of one of its descendants.
 *
 * <p>Such a result writes only the files that {@code ninja} is certain to write again: its declared
 * outputs in the build directory. They are dated in 1980 for a nested {@code make}, and the next
 * {@code freezeframe ninja} deletes them. Its other files are put in the state directory.
 */
public final class DebugResults {
  /** The ZIP format has no earlier year. */
  private static final long BACKDATED_TIME_NANOS =
      TimeUnit.SECONDS.toNanos(Instant.parse("1980-01-02T00:00:00Z").getEpochSecond());

  private static final int MAX_REPORTED_PATH_COUNT = 10;

  private record WithheldFile(String path, Path stagedFile) {}

  private final RunContext context;
  private final Path stateDirectory;
  private final List<FileEntry> publishedFiles = new ArrayList<>();
  private final List<WithheldFile> withheldFiles = new ArrayList<>();
  private final Set<String> withheldPaths = new TreeSet<>();

  DebugResults(RunContext context, Path stateDirectory) {
    this.context = context;
    this.stateDirectory = stateDirectory;
  }

  /** Returns whether the last publication had debug results that changed files. */
  public static boolean hasFiles(Path stateDirectory) {
    return Files.exists(getRecordFile(stateDirectory))
        || Files.exists(getWithheldDirectory(stateDirectory));
  }

  /** Deletes the files that debug results have written, unless they have changed since. */
  public static void deleteOutputs(Path stateDirectory) throws IOException {
    FileView localFiles = new LocalFileView(new DigestCache());
    Path buildDirectory = stateDirectory.resolveSibling("");
    for (FileEntry output : readRecord(stateDirectory)) {
      Path file = buildDirectory.resolve(output.getPath());
      if (localFiles
          .findEntry(file.toString())
          .filter(found -> found.getPath().equals(file.toString()))
          .filter(found -> EdgeExecution.hasSameContent(found, output))
          .filter(found -> !found.hasFile() || found.getModifiedTimeNs() == BACKDATED_TIME_NANOS)
          .isPresent()) {
        Files.delete(file);
      }
    }
    Files.deleteIfExists(getRecordFile(stateDirectory));
    LocalFiles.deleteRecursively(getWithheldDirectory(stateDirectory));
  }

  /**
   * Returns {@code results}, each of which follows its dependencies, with {@link
   * StagedResult#isDebugResult} set. A replacement that equals the local file is no debugging
   * change, unless a task writes that file.
   */
  List<StagedResult> markResults(List<StagedResult> results, List<FileEntry> sourceOverrides)
      throws IOException {
    Set<String> replacedPaths = new HashSet<>();
    Set<String> writtenPaths = new HashSet<>();
    if (!sourceOverrides.isEmpty()) {
      results.forEach(
          staged ->
              context.listOutputs(staged).forEach(output -> writtenPaths.add(output.getPath())));
    }
    FileView localFiles = new LocalFileView(new DigestCache());
    for (FileEntry source : sourceOverrides) {
      String path = context.resolvePath(source.getPath());
      if (writtenPaths.contains(path)
          || localFiles
              .findEntry(path)
              .filter(file -> EdgeExecution.hasSameContent(file, source))
              .isEmpty()) {
        replacedPaths.add(path);
        // A new file also changes the listings of its directories.
        for (Path added = Path.of(path);
            context.submitted().covers(added.toString())
                && context.submitted().findEntry(added.toString()).isEmpty();
            added = added.resolveSibling("")) {
          replacedPaths.add(added.resolveSibling("").toString());
        }
      }
    }
    BitSet debugTasks = new BitSet();
    List<StagedResult> marked = new ArrayList<>();
    for (StagedResult staged : results) {
      EdgeResult result = staged.result();
      boolean isDebugResult =
          staged.isDebugResult()
              || result.getDependenciesList().stream().anyMatch(debugTasks::get)
              || mayHaveUsed(staged, replacedPaths);
      debugTasks.set(result.getTask(), isDebugResult);
      marked.add(isDebugResult && !result.getSkipped() ? staged.markOverridden() : staged);
    }
    return marked;
  }

  /** Returns the debug result {@code staged} with only the outputs to publish. */
  StagedResult selectOutputs(StagedResult staged, boolean withholdsAll) throws IOException {
    // ninja ignores the logged command of a generator, so nothing makes it run one again.
    Optional<EdgeExecution> execution =
        context
            .findExecution(staged)
            .filter(found -> !withholdsAll && !found.getEdge().isGenerator());
    List<FileEntry> selected = new ArrayList<>();
    for (FileEntry output : staged.result().getOutputsList()) {
      String path = context.resolvePath(output.getPath());
      FileEntry absolute = output.toBuilder().setPath(path).build();
      boolean isUnchanged =
          context
              .submitted()
              .findEntry(path)
              .filter(
                  file ->
                      EdgeExecution.hasSameContent(file, output)
                          && file.getExecutable() == output.getExecutable())
              .isPresent();
      if (isUnchanged
          || output.equals(StagedResult.OMITTED_OUTPUT)
          || StagedResult.isDiscardedDepfile(output, staged.result().getEdge())) {
        selected.add(StagedResult.OMITTED_OUTPUT);
      } else if (context.isInBuildDirectory(path)
          && execution
              .filter(found -> found.declaresTree(path) && !found.consultsFile(absolute))
              .isPresent()) {
        selected.add(output.toBuilder().setModifiedTimeNs(BACKDATED_TIME_NANOS).build());
        if (output.hasFile() || output.hasSymlinkTarget()) {
          publishedFiles.add(output.toBuilder().clearInlineContent().build());
        }
      } else {
        if (output.hasFile()) {
          withheldFiles.add(
              new WithheldFile(output.getPath(), staged.getOutputFile(selected.size())));
        }
        if (!output.hasDirectory()) {
          withheldPaths.add(path);
        }
        selected.add(StagedResult.OMITTED_OUTPUT);
      }
    }
    return staged.replaceOutputs(selected);
  }

  /** Call it before the selected outputs are published. */
  void saveFiles() throws IOException {
    if (!publishedFiles.isEmpty()) {
      // An earlier publication of the run has written files that a conflict may keep.
      Directory record =
          Directory.newBuilder()
              .addAllEntries(readRecord(stateDirectory))
              .addAllEntries(publishedFiles)
              .build();
      AtomicFiles.replaceFile(
          getRecordFile(stateDirectory), file -> Files.write(file, record.toByteArray()));
    }
    Path directory = getWithheldDirectory(stateDirectory);
    LocalFiles.deleteRecursively(directory);
    // The last version of a path comes first, and takes the place of any at, above or below it.
    Set<String> savedPaths = new HashSet<>();
    for (WithheldFile withheld : withheldFiles.reversed()) {
      String name =
          withheld.path().startsWith("/") ? ".absolute" + withheld.path() : withheld.path();
      Path file = directory.resolve(name);
      if (!ResultRecorder.isWithinAny(name, savedPaths) && !Files.exists(file, NOFOLLOW_LINKS)) {
        Files.createDirectories(file.resolveSibling(""));
        Files.move(withheld.stagedFile(), file);
        savedPaths.add(name);
      }
    }
  }

  void reportWithheldFiles(Consumer<String> printLine) {
    if (!withheldPaths.isEmpty()) {
      printLine.accept(
          "These files were left as they are, because their changes may come from exec or a restart's override: %s. Until the next build, %s has the new versions"
              .formatted(
                  withheldPaths.stream().limit(MAX_REPORTED_PATH_COUNT).toList(),
                  getWithheldDirectory(stateDirectory)));
    }
  }

  private boolean mayHaveUsed(StagedResult staged, Set<String> paths) {
    if (paths.isEmpty() || staged.result().getSkipped() || staged.result().getEdge().getPhony()) {
      return false;
    }
    return staged.observations().isEmpty()
        || Stream.concat(
                staged.knownReads().stream().map(Observation::getPath),
                context.listOutputs(staged).stream().map(FileEntry::getPath))
            .anyMatch(paths::contains);
  }

  private static List<FileEntry> readRecord(Path stateDirectory) throws IOException {
    try {
      return Directory.parseFrom(Files.readAllBytes(getRecordFile(stateDirectory)))
          .getEntriesList();
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      // The edges of such files still run again, as they do with ninja.
      return List.of();
    }
  }

  private static Path getRecordFile(Path stateDirectory) {
    return stateDirectory.resolve("debug-outputs");
  }

  private static Path getWithheldDirectory(Path stateDirectory) {
    return stateDirectory.resolve("withheld");
  }
}
