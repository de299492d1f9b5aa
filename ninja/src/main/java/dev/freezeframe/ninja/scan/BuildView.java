package dev.freezeframe.ninja.scan;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.UnknownAnswerException;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The source and build directories of a run, and outside them the files of this machine. */
public record BuildView(FileView roots, LocalFileView host) implements FileView {
  public boolean isHostPath(String path) {
    return !roots.covers(path);
  }

  @Override
  public boolean covers(String path) {
    return host.covers(path);
  }

  @Override
  public Optional<FileEntry> findEntry(String path) throws IOException {
    return isHostPath(path) ? host.findEntry(path) : roots.findEntry(path);
  }

  @Override
  public List<FileEntry> listEntries(String directory) throws IOException {
    return isHostPath(directory) ? host.listEntries(directory) : roots.listEntries(directory);
  }

  /**
   * Returns this view's version of {@code observation}: the same question, or one about the link
   * that has replaced a parent directory. Returns nothing if the answer is unknown.
   */
  public Optional<Observation> repeatObservation(Observation observation) throws IOException {
    String path = observation.getPath();
    Observation answer = Observations.observePath(this, path, observation.getKind());
    if (answer.getType() == Observation.Type.UNKNOWN) {
      try {
        path = findEntry(path).map(FileEntry::getPath).orElse(path);
      } catch (UnknownAnswerException _) {
        return Optional.empty();
      }
      answer = Observations.observePath(this, path, Observation.Kind.ENTRY);
    }
    return Optional.of(answer);
  }
}
