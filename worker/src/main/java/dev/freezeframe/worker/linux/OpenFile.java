package dev.freezeframe.worker.linux;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A file that another process has open. The methods block, also on that file's file system.
 *
 * @param path the path as that process sees it, or a name such as {@code socket:[INODE]}
 * @param writable whether it is a regular file that is open for writing
 */
public record OpenFile(Path path, Object fileKey, boolean writable) {
  /** In both formats, the fourth column holds the state. */
  private static final int STATE_COLUMN = 3;

  private static final Pattern WRITABLE_MAPPING =
      Pattern.compile("^\\S+ .w.s [^/\\n]*(/.*)$", Pattern.MULTILINE);

  private record SocketTable(String name, String listeningState, int inodeColumn) {}

  private static final List<SocketTable> SOCKET_TABLES =
      List.of(
          new SocketTable("tcp", "0A", 9),
          new SocketTable("tcp6", "0A", 9),
          new SocketTable("unix", "00010000", 6));

  /** Returns nothing for a process that is gone or that forbids inspection. */
  public static List<OpenFile> listFiles(int pid) throws IOException {
    List<OpenFile> files = new ArrayList<>();
    for (int number : ProcessTable.listDescriptorNumbers(pid)) {
      Path link = Path.of("/proc/" + pid + "/fd/" + number);
      try {
        BasicFileAttributes attributes = Files.readAttributes(link, BasicFileAttributes.class);
        // The mode of the link itself shows the access mode of the descriptor.
        boolean writable =
            attributes.isRegularFile()
                && Files.getPosixFilePermissions(link, NOFOLLOW_LINKS)
                    .contains(PosixFilePermission.OWNER_WRITE);
        files.add(new OpenFile(Files.readSymbolicLink(link), attributes.fileKey(), writable));
      } catch (FileSystemException _) {
        // The descriptor has been closed, the process has exited, or the file is stale.
      }
    }
    return files;
  }

  /**
   * Returns the files that {@code pid} can modify through memory, without a descriptor. Returns
   * nothing for a process that forbids inspection.
   */
  public static List<Path> listWritableMappings(int pid) {
    try {
      return WRITABLE_MAPPING
          .matcher(new ProcessTable().readText(pid, "maps"))
          .results()
          .map(mapping -> Path.of(mapping.group(1)))
          .toList();
    } catch (UncheckedIOException e) {
      if (ErrnoException.isCauseOf(e, ErrnoException::isRefusal)) {
        return List.of();
      }
      throw e;
    }
  }

  /** Returns the {@link #path} of each socket that waits for connections. */
  public static Set<Path> listListeningSockets() {
    return listSockets(SOCKET_TABLES);
  }

  /** Returns the {@link #path} of each UDP socket that is bound and has no peer. */
  public static Set<Path> listUnconnectedUdpSockets() {
    return listSockets(List.of(new SocketTable("udp", "07", 9), new SocketTable("udp6", "07", 9)));
  }

  private static Set<Path> listSockets(List<SocketTable> tables) {
    Set<Path> sockets = new HashSet<>();
    for (SocketTable table : tables) {
      new ProcessTable()
          .readText((int) ProcessHandle.current().pid(), "net/" + table.name())
          .lines()
          .map(line -> line.strip().split(" +"))
          .filter(columns -> columns.length > table.inodeColumn())
          .filter(columns -> columns[STATE_COLUMN].equals(table.listeningState()))
          .forEach(
              columns -> sockets.add(Path.of("socket:[" + columns[table.inodeColumn()] + "]")));
    }
    return sockets;
  }
}
