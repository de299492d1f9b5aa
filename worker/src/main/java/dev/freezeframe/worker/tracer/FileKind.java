package dev.freezeframe.worker.tracer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;

/** The kinds of open file that differ in how a signal affects a transfer. */
enum FileKind {
  /** A regular file or block device, whose reads and writes only a fatal signal shortens. */
  STORAGE,
  /** An anonymous or named pipe. */
  PIPE,
  SOCKET,
  TERMINAL,
  /** A device such as /dev/zero or /dev/urandom, which never runs out of bytes. */
  GENERATOR,
  /** An eventfd, a signalfd or the like, whose read returns the events that are ready. */
  EVENT_QUEUE,
  UNKNOWN;

  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFCHR = 0x2000;
  private static final int S_IFBLK = 0x6000;
  private static final int S_IFREG = 0x8000;
  private static final int S_IFSOCK = 0xc000;

  /** The device numbers of /dev/zero, /dev/full, /dev/random and /dev/urandom. */
  private static final Set<Long> GENERATOR_DEVICES = Set.of(0x105L, 0x107L, 0x108L, 0x109L);

  /** The major numbers of consoles, /dev/tty, /dev/ptmx and pseudo-terminals. */
  private static final Set<Long> TERMINAL_MAJOR_NUMBERS = Set.of(4L, 5L, 136L);

  static FileKind classifyDescriptor(TaskThread thread, long descriptorNumber) throws IOException {
    Path link = Path.of("/proc/" + thread.threadId() + "/fd/" + (int) descriptorNumber);
    Map<String, Object> attributes = Files.readAttributes(link, "unix:mode,rdev");
    long device = (Long) requireNonNull(attributes.get("rdev"));
    return switch ((Integer) requireNonNull(attributes.get("mode")) & S_IFMT) {
      case S_IFREG, S_IFBLK -> STORAGE;
      case S_IFIFO -> PIPE;
      case S_IFSOCK -> SOCKET;
      case S_IFCHR -> classifyDevice(device);
      case 0 -> EVENT_QUEUE;
      default -> UNKNOWN;
    };
  }

  private static FileKind classifyDevice(long device) {
    if (GENERATOR_DEVICES.contains(device)) {
      return GENERATOR;
    }
    return TERMINAL_MAJOR_NUMBERS.contains(device >> 8 & 0xfff) ? TERMINAL : UNKNOWN;
  }
}
