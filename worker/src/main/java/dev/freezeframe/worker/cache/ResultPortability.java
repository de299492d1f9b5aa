package dev.freezeframe.worker.cache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ProjectDirectory;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.OverlaySpecification;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.overlay.LayerView;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides whether the pure result of an edge can also be that of a checkout at another path. It can
 * if no file that the edge has read or written contains the path, and if the same lookups there
 * would stay in the corresponding files. {@code CommandPortability} judges the command.
 */
public final class ResultPortability {
  private static final String ELF_MAGIC = "\177ELF";

  private static final int MAX_REMEMBERED_FILE_COUNT = 50_000;

  /** A content, by its SHA-256, that is portable for {@code project}. */
  private record SearchedFile(
      ProjectDirectory project, ByteString sha256, boolean isUploaded, boolean isExecuted) {}

  /** The compiles of a build read the same headers. */
  private static final Set<SearchedFile> SEARCHED_FILES = ConcurrentHashMap.newKeySet();

  private final ProjectDirectory project;
  private final OverlaySpecification overlay;
  private final boolean hasPrefixMap;
  private final BlobStore store;
  private final TextSearch search;

  private ResultPortability(
      ProjectDirectory project, AttemptSpecification specification, BlobStore store) {
    this.project = project;
    this.overlay = specification.getOverlay();
    this.hasPrefixMap =
        (specification.getCommand() + overlay.getEdge().getResponseFileContent())
            .contains("-prefix-map");
    this.store = store;
    this.search = new TextSearch(project.path());
  }

  /** Sets {@code Purity.portable_directory} of the pure {@code result} if that holds. */
  public static AttemptResult addPortability(
      AttemptResult result,
      AttemptSpecification specification,
      List<Observation> observations,
      AccessRecorder recorder,
      LayerView inputs,
      BlobStore store) {
    Optional<ProjectDirectory> project =
        ProjectDirectory.findDirectory(specification.getOverlay().getWorkspace());
    try {
      if (project.isEmpty() || recorder.hasCrossedDirectory(project.get().path())) {
        return result;
      }
      var portability = new ResultPortability(project.get(), specification, store);
      List<FileEntry> outputs = result.getSaved().getBundle().getEntriesList();
      if (!portability.areOutputsPortable(outputs)
          || !portability.areReadsPortable(observations, outputs, recorder, inputs)) {
        return result;
      }
    } catch (IOException _) {
      // The result is still valid at its own path.
      return result;
    }
    return result.toBuilder()
        .setPurity(result.getPurity().toBuilder().setPortableDirectory(project.get().path()))
        .build();
  }

  private boolean areOutputsPortable(List<FileEntry> outputs) throws IOException {
    EdgePlan edge = overlay.getEdge();
    // The directories on the way to such a file would be others.
    if (outputs.stream().anyMatch(output -> project.isRepeatedIn(output.getPath()))
        && outputs.stream().anyMatch(FileEntry::hasDirectory)) {
      return false;
    }
    for (FileEntry output : outputs) {
      boolean isDepfile = output.getPath().equals(edge.getDepfile());
      if (output.getPath().startsWith("/") || output.hasSymlinkTarget()) {
        return false;
      }
      // The client relocates the paths of a depfile that it only reads.
      if (output.hasFile() && !(isDepfile && edge.getDiscardsDepfile())) {
        try (InputStream content =
            output.hasInlineContent()
                ? output.getInlineContent().newInput()
                : store.openBlob(output.getFile())) {
          if (search.findText(content) || (!isDepfile && mayEncodeText(output))) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** An archive is transparent, since its members are inputs. Other formats are unknown. */
  private boolean mayEncodeText(FileEntry output) throws IOException {
    if (output.hasInlineContent()) {
      return mayEncodeText(output.getInlineContent().asReadOnlyByteBuffer());
    }
    if (BlobStore.isSmall(output.getFile().getSizeBytes())) {
      try (InputStream content = store.openBlob(output.getFile())) {
        return mayEncodeText(ByteBuffer.wrap(content.readAllBytes()));
      }
    }
    try (Arena arena = Arena.ofConfined();
        FileChannel file = store.openBlobFile(output.getFile())) {
      return file.size() > Integer.MAX_VALUE
          || mayEncodeText(
              file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena).asByteBuffer());
    }
  }

  private boolean mayEncodeText(ByteBuffer content) {
    String magic = ISO_8859_1.decode(content.slice(0, Math.min(8, content.limit()))).toString();
    return magic.startsWith(ELF_MAGIC)
        ? ElfSections.hasEncodedSection(content, hasPrefixMap)
        : !magic.equals("!<arch>\n") && !magic.equals("!<thin>\n");
  }

  private boolean areReadsPortable(
      List<Observation> observations,
      List<FileEntry> outputs,
      AccessRecorder recorder,
      LayerView inputs)
      throws IOException {
    Path buildDirectory = Path.of(overlay.getWorkspace().getBuildDirectory());
    Set<String> replacedPaths = new HashSet<>();
    if (overlay.getEdge().getReplacesOutputs()) {
      outputs.forEach(
          output -> replacedPaths.add(buildDirectory.resolve(output.getPath()).toString()));
    }
    for (Observation read : observations) {
      String path = read.getPath();
      boolean isUploaded = inputs.covers(path);
      // A relocation moves exactly the paths in the project, and a prefix map ignores name
      // boundaries.
      if (isUploaded ? !project.containsPath(path) : path.startsWith(project.path())) {
        return false;
      }
      boolean isPortable =
          switch (read.getType()) {
            case SYMLINK -> isUploaded || !read.getDetail().toStringUtf8().contains(project.path());
            case FILE, EXECUTABLE ->
                read.getKind() != Observation.Kind.ENTRY
                    || replacedPaths.contains(path)
                    || isFilePortable(read, recorder, inputs);
            default -> true;
          };
      if (!isPortable) {
        return false;
      }
    }
    return true;
  }

  /**
   * A file that contains the path would lead another checkout to this one's files. A program in the
   * project can find its own path, and a script can pass the working directory to a compiler.
   */
  private boolean isFilePortable(Observation read, AccessRecorder recorder, LayerView inputs)
      throws IOException {
    boolean isExecuted = recorder.hasExecuted(read.getPath());
    boolean isUploaded = inputs.covers(read.getPath());
    SearchedFile searched = new SearchedFile(project, read.getDetail(), isUploaded, isExecuted);
    if (isExecuted && isUploaded) {
      return false;
    }
    if (SEARCHED_FILES.contains(searched)) {
      return true;
    }
    Path file = isUploaded ? inputs.locateFile(read.getPath()) : Path.of(read.getPath());
    if (isUploaded) {
      recorder.fillFile(file);
    }
    try (PushbackInputStream content = new PushbackInputStream(Files.newInputStream(file), 4)) {
      byte[] magic = content.readNBytes(4);
      content.unread(magic);
      boolean isElf = new String(magic, ISO_8859_1).equals(ELF_MAGIC);
      // The host's programs and libraries are large, and name no files for a compiler to read.
      if ((isExecuted && !isElf) || ((isUploaded || !isElf) && search.findText(content))) {
        return false;
      }
    }
    if (SEARCHED_FILES.size() >= MAX_REMEMBERED_FILE_COUNT) {
      SEARCHED_FILES.clear();
    }
    SEARCHED_FILES.add(searched);
    return true;
  }
}
