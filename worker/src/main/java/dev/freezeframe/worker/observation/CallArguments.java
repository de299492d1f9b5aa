package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.RootDirectory;
import dev.freezeframe.worker.linux.SeccompListener;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the arguments of the call that {@code listener} has received, while its thread waits. */
record CallArguments(
    SeccompListener listener,
    ProcessMemory memory,
    RootDirectory root,
    WorkingDirectoryCache workingDirectory) {
  static final int AT_FDCWD = -100;

  /** A link of procfs to a process's file or directory, and the rest of the path. */
  static final Pattern PROCESS_LINK =
      Pattern.compile(
          "(?:/dev(?=/fd/)|/proc/(?:self|thread-self|(?<process>\\d+(?:/task/\\d+)?)))"
              + "/(?<link>fd/\\d+|cwd|root|exe)(?<rest>/.*)?",
          Pattern.DOTALL);

  int getInteger(int index) {
    return (int) listener.getArgument(index);
  }

  ByteBuffer readBytes(int index, int byteCount) throws IOException {
    return memory.readBytes(listener.getThreadId(), listener.getArgument(index), byteCount);
  }

  /** Returns an empty string for a null pointer. */
  String readString(int index) throws IOException {
    long address = listener.getArgument(index);
    return address == 0 ? "" : checkEncoding(memory.readString(listener.getThreadId(), address));
  }

  /** Returns the absolute form of an argument that is relative to the working directory. */
  Optional<String> readPath(int index) throws IOException {
    return resolvePath(AT_FDCWD, readString(index));
  }

  /**
   * Returns the absolute form of the path that follows the directory descriptor at {@code index}.
   */
  Optional<String> readPathAt(int index) throws IOException {
    return resolvePath(getInteger(index), readString(index + 1));
  }

  /**
   * Returns nothing for an empty path, which stands for a descriptor that was observed when it was
   * opened, and for a call that must fail because {@code directoryNumber} is no file.
   */
  Optional<String> resolvePath(int directoryNumber, String path) throws IOException {
    if (path.isEmpty()) {
      return Optional.empty();
    }
    if (path.charAt(0) == '/') {
      return replaceProcessLink(path, /* includesLastName= */ false);
    }
    Optional<String> directory = findDescriptorPath(directoryNumber);
    return directory.isEmpty()
        ? directory
        : replaceProcessLink(joinPath(directory.get(), path), /* includesLastName= */ false);
  }

  Optional<String> findDescriptorPath(int number) throws IOException {
    if (number != AT_FDCWD) {
      return readProcessLink("fd/" + number);
    }
    Optional<String> directory = workingDirectory.findDirectory();
    if (directory.isEmpty()) {
      directory = readProcessLink("cwd");
      workingDirectory.storeDirectory(directory);
    }
    return directory;
  }

  /** Replaces a prefix such as {@code /proc/self/cwd}, which means nothing after the call. */
  Optional<String> replaceProcessLink(String path, boolean includesLastName) throws IOException {
    if (!path.startsWith("/proc/") && !path.startsWith("/dev/fd/")) {
      return Optional.of(path);
    }
    Matcher match = PROCESS_LINK.matcher(path);
    if (!match.matches() || (match.group("rest") == null && !includesLastName)) {
      return Optional.of(path);
    }
    // A number is a PID in the task's namespace.
    String process =
        match.group("process") == null ? "" : "root/proc/" + match.group("process") + "/";
    String rest = match.group("rest");
    return readProcessLink(process + match.group("link"))
        .map(target -> rest == null ? target : joinPath(target, rest.substring(1)));
  }

  static String joinPath(String directory, String relativePath) {
    return directory.equals("/") ? directory + relativePath : directory + "/" + relativePath;
  }

  static String checkEncoding(String path) throws UnobservableException {
    if (path.indexOf(0xFFFD) >= 0) {
      throw new UnobservableException("it uses the path " + path + ", which is not valid UTF-8");
    }
    return path;
  }

  /** Returns nothing for a pipe or a socket, whose target is no path. */
  Optional<String> readProcessLink(String link) throws IOException {
    Optional<String> target = root.readProcessLink("/proc/" + listener.getThreadId() + "/" + link);
    return target.isPresent() && target.get().startsWith("/")
        ? Optional.of(checkEncoding(target.get()))
        : Optional.empty();
  }
}
