package dev.freezeframe.action;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Relocation;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The directory by whose absolute {@code path} two checkouts of one project differ. */
public record ProjectDirectory(String path) {
  /** Stands for the path in a cache key. No command can contain it. */
  private static final String PLACEHOLDER = "\0";

  /** A command, a depfile and a string literal all spell such a path in the same way. */
  private static final Pattern PLAIN_PATH = Pattern.compile("(/[\\w.+-]+)+");

  private static final String SEPARATORS = " \t\n\"'=,:@";

  /** GCC ends each color code with the first, and Clang starts a diagnostic with the second. */
  private static final List<String> COLOR_CODES = List.of("\033[K", "\033[1m");

  /** CMake repeats the absolute path of an external source below this, in that of its object. */
  private static final String OBJECT_DIRECTORY_SUFFIX = ".dir";

  /**
   * Returns the nearest directory that has the source and build directories. The repository of a
   * linked work tree does not count.
   */
  public static Optional<ProjectDirectory> findDirectory(BuildWorkspace workspace) {
    return findDirectory(
        workspace.getBuildDirectory(),
        workspace.getRootsList().stream().map(FileEntry::getPath).toList());
  }

  public static Optional<ProjectDirectory> findDirectory(
      String buildDirectory, List<String> roots) {
    Path directory = Path.of(buildDirectory);
    for (String root : roots) {
      boolean isRepository = root.endsWith(".git") || root.contains("/.git/");
      while (!isRepository
          && !Path.of(root).startsWith(directory)
          && directory.getNameCount() > 0) {
        directory = directory.resolveSibling("").normalize();
      }
    }
    return Optional.of(directory.toString())
        .filter(PLAIN_PATH.asMatchPredicate())
        .map(ProjectDirectory::new);
  }

  /** Returns the absolute or relative {@code file} as it is named after {@code relocation}. */
  public static String relocatePath(String file, Relocation relocation) {
    String from = relocation.getFrom();
    if (from.isEmpty()) {
      return file;
    }
    String prefix = FileTrees.isWithin(file, from) ? relocation.getTo() : "";
    return prefix
        + file.substring(prefix.isEmpty() ? 0 : from.length())
            .replace(
                OBJECT_DIRECTORY_SUFFIX + from + "/",
                OBJECT_DIRECTORY_SUFFIX + relocation.getTo() + "/");
  }

  /**
   * Returns whether the relative {@code file} is an object or depfile that CMake names after the
   * path.
   */
  public boolean isRepeatedIn(String file) {
    return file.matches("[^-/=][^=]*\\.(o|obj|d)")
        && file.contains(OBJECT_DIRECTORY_SUFFIX + path + "/");
  }

  public boolean containsPath(String absolutePath) {
    return FileTrees.isWithin(absolutePath, path);
  }

  /** Returns a text that is equal for the same command in two checkouts. */
  public String maskPath(String text) {
    return replacePath(text, PLACEHOLDER);
  }

  /**
   * Replaces the occurrences in {@code text} that certainly begin a path in this directory, or
   * repeat one.
   */
  public String replacePath(String text, String replacement) {
    StringBuilder replaced = new StringBuilder();
    int copiedEnd = 0;
    for (int start = text.indexOf(path); start >= 0; start = text.indexOf(path, start + 1)) {
      int end = start + path.length();
      boolean endsName =
          end == text.length()
              || text.charAt(end) == '/'
              || text.startsWith("\\\"", end)
              || SEPARATORS.indexOf(text.charAt(end)) >= 0;
      boolean isInObjectPath =
          text.startsWith(OBJECT_DIRECTORY_SUFFIX, start - OBJECT_DIRECTORY_SUFFIX.length())
              && text.startsWith("/", end);
      if (start >= copiedEnd && endsName && (isInObjectPath || beginsPath(text, start))) {
        replaced.append(text, copiedEnd, start).append(replacement);
        copiedEnd = end;
      }
    }
    return copiedEnd == 0 ? text : replaced.append(text, copiedEnd, text.length()).toString();
  }

  /** A path follows a separator, an option such as {@code -I} that does, or a color code. */
  private static boolean beginsPath(String text, int index) {
    if (COLOR_CODES.stream().anyMatch(code -> text.startsWith(code, index - code.length()))) {
      return true;
    }
    int start = index;
    while (start > 0 && Character.isLetter(text.charAt(start - 1))) {
      start--;
    }
    if (start < index && (start == 0 || text.charAt(--start) != '-')) {
      return false;
    }
    return start == 0 || SEPARATORS.indexOf(text.charAt(start - 1)) >= 0;
  }
}
