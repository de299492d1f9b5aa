package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The overlay of a working directory on a layer of input files, after its task has ended. */
public final class InputOverlay {
  private final OverlayDirectory root;

  public InputOverlay(Path workingDirectory, Path lowerDirectory) {
    this.root =
        OverlayDirectory.openRoot(workingDirectory, new MergedDirectory(List.of(lowerDirectory)));
  }

  /** Returns whether the directories above {@code input} are still the original ones. */
  public boolean hasOriginalParents(Path input) {
    OverlayDirectory directory = root;
    for (int count = 1; count < input.getNameCount(); count++) {
      directory = directory.getSubdirectory(input.getName(count - 1));
      if (!Files.isDirectory(directory.upper(), NOFOLLOW_LINKS)
          || !directory.lower().equals(root.lower().getDescendant(input.subpath(0, count)))) {
        return false;
      }
    }
    return true;
  }

  /** Makes the working directory by itself show what the overlay shows. */
  public void copyUpFiles() throws IOException {
    copyUpTree(root);
  }

  private static void copyUpTree(OverlayDirectory directory) throws IOException {
    Set<Path> names = directory.listUpperNames();
    names.addAll(directory.lower().listNames());
    for (Path name : names) {
      Optional<Path> child = directory.copyUpChild(name);
      if (child.isEmpty()) {
        Files.delete(directory.upper().resolve(name));
      } else if (Files.isDirectory(child.get(), NOFOLLOW_LINKS) && Files.isReadable(child.get())) {
        copyUpTree(directory.getSubdirectory(name));
      }
    }
  }
}
