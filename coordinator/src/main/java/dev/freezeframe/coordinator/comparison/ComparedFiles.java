package dev.freezeframe.coordinator.comparison;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.reuse.SavedEntry;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The inputs or the outputs of one attempt. */
interface ComparedFiles {
  /** Returns the paths that matter to this attempt. */
  Set<String> listPaths();

  /** Also answers for the paths of the other attempt. */
  Optional<FileEntry> findEntry(String path) throws IOException;

  /** Returns the paths in a directory that has a digest. */
  List<String> listChildren(String directory) throws IOException;

  /** Trees at given paths, of which the innermost answers. */
  record SavedTrees(Map<String, TreeView> viewsByPath) implements ComparedFiles {
    static SavedTrees of(List<SavedEntry> entries, BundleReader bundles) {
      Map<String, TreeView> views = new HashMap<>();
      for (SavedEntry entry : entries) {
        views.put(
            entry.path(), new TreeView(List.of(entry.entry()), bundles.openBundle(entry.saved())));
      }
      return new SavedTrees(views);
    }

    @Override
    public Set<String> listPaths() {
      return viewsByPath.keySet();
    }

    @Override
    public Optional<FileEntry> findEntry(String path) throws IOException {
      Optional<TreeView> view = findView(path);
      return view.isEmpty() ? Optional.empty() : view.get().findEntry(path);
    }

    @Override
    public List<String> listChildren(String directory) throws IOException {
      return findView(directory).orElseThrow().listEntries(directory).stream()
          .map(child -> directory + "/" + child.getPath())
          .toList();
    }

    private Optional<TreeView> findView(String path) {
      for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
        TreeView view = viewsByPath.get(path.substring(0, end));
        if (view != null) {
          return Optional.of(view);
        }
      }
      return Optional.empty();
    }
  }

  /** What a Ninja edge sees. Paths are relative to the build directory, which may differ by run. */
  record BuildInputs(FileView view, Path buildDirectory, Set<String> absolutePaths)
      implements ComparedFiles {
    @Override
    public Set<String> listPaths() {
      return absolutePaths.stream()
          .map(path -> buildDirectory.relativize(Path.of(path)).toString())
          .collect(Collectors.toSet());
    }

    @Override
    public Optional<FileEntry> findEntry(String path) throws IOException {
      return view.findEntry(buildDirectory.resolve(path).normalize().toString())
          .map(
              // An edge that looks at a directory does not depend on all that is in it.
              entry ->
                  entry.hasDirectory()
                      ? FileEntry.newBuilder().setDirectory(Digest.getDefaultInstance()).build()
                      : entry);
    }

    @Override
    public List<String> listChildren(String directory) {
      return List.of();
    }
  }
}
