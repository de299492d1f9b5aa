package dev.freezeframe.worker.debug;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Ptrace;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes stopped processes that are in the same calls, without unwinding their stacks. It
 * hashes the instruction pointer, and the position and target of every word on the stack that
 * points into code. On x86-64 these include all return addresses.
 */
final class StackFingerprint {
  private static final int MAX_STACK_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 4096;

  /** The type and the owner of an ELF note with a build ID. */
  private static final String BUILD_ID_NOTE = "\3\0\0\0GNU\0";

  /** Omits the vsyscall page, whose address is negative. */
  private static final Pattern MAPPING =
      Pattern.compile("(?m)^(\\p{XDigit}{1,15})-(\\S+) ..(.). (\\S+) \\S+ \\d+ *(.*)$");

  private static final Pattern POINTERS =
      Pattern.compile(" 0x(\\p{XDigit}+) 0x(\\p{XDigit}+)\\s*$");

  private record Mapping(long start, long end, boolean isCode, long fileOffset, String path) {}

  private final NavigableMap<Long, Mapping> mappingsByStart = new TreeMap<>();
  private final Map<String, Mapping> headersByPath = new HashMap<>();
  private final Map<String, Optional<HashCode>> identitiesByPath = new HashMap<>();
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final Descriptor memory;

  private StackFingerprint(Descriptor memory, String mappings) {
    this.memory = memory;
    for (Matcher line = MAPPING.matcher(mappings); line.find(); ) {
      var mapping =
          new Mapping(
              Long.parseLong(line.group(1), 16),
              Long.parseLong(line.group(2), 16),
              line.group(3).equals("x"),
              Long.parseUnsignedLong(line.group(4), 16),
              line.group(5));
      mappingsByStart.put(mapping.start(), mapping);
      if (mapping.fileOffset() == 0) {
        headersByPath.putIfAbsent(mapping.path(), mapping);
      }
    }
  }

  /**
   * Returns nothing unless the process has one thread, which is on its initial stack, and all of
   * that code has build IDs. {@code mappings} is the text of its {@code maps}.
   */
  static Optional<HashCode> computeFingerprint(int pid, String mappings) {
    var table = new ProcessTable();
    Matcher pointers = POINTERS.matcher(table.readText(pid, "syscall"));
    if (!Ptrace.supportsRegisters()
        || !pointers.find()
        || table
            .readStatus(pid)
            .filter(status -> status.threadCount() == 1 && status.isStoppedOrDead())
            .isEmpty()) {
      return Optional.empty();
    }
    try (var memory =
        Descriptor.openFile(Path.of("/proc/" + pid + "/mem"), Descriptor.Access.READ)) {
      return new StackFingerprint(memory, mappings)
          .hashStack(
              Long.parseUnsignedLong(pointers.group(1), 16),
              Long.parseUnsignedLong(pointers.group(2), 16));
    } catch (ErrnoException _) {
      // A tool reads such a process, or names the reason why it cannot.
      return Optional.empty();
    }
  }

  private Optional<HashCode> hashStack(long stackPointer, long instructionPointer)
      throws ErrnoException {
    Optional<Mapping> stack =
        findMapping(stackPointer)
            .filter(mapping -> mapping.path().equals("[stack]"))
            .filter(mapping -> mapping.end() - stackPointer <= MAX_STACK_BYTES);
    if (stack.isEmpty() || !tryHashWord(-1, instructionPointer)) {
      return Optional.empty();
    }
    LongBuffer words =
        ByteBuffer.wrap(memory.readAt(stackPointer, (int) (stack.get().end() - stackPointer)))
            .order(ByteOrder.nativeOrder())
            .asLongBuffer();
    for (int index = 0; index < words.limit(); index++) {
      if (!tryHashWord(index, words.get(index))) {
        return Optional.empty();
      }
    }
    return words.hasRemaining() ? Optional.of(hasher.hash()) : Optional.empty();
  }

  /** Returns false if {@code word} points into code that cannot be identified. */
  private boolean tryHashWord(int index, long word) throws ErrnoException {
    Mapping code = findMapping(word).filter(Mapping::isCode).orElse(null);
    if (code == null) {
      return true;
    }
    if (!identitiesByPath.containsKey(code.path())) {
      identitiesByPath.put(code.path(), identifyFile(code.path()));
    }
    Optional<HashCode> identity = identitiesByPath.getOrDefault(code.path(), Optional.empty());
    identity.ifPresent(
        file ->
            hasher
                .putInt(index)
                .putBytes(file.asBytes())
                .putLong(word - code.start() + code.fileOffset()));
    return identity.isPresent();
  }

  /** Each task has its own copies of its inputs, so an inode does not identify a program. */
  private Optional<HashCode> identifyFile(String path) throws ErrnoException {
    Hasher identity = Hashing.sha256().newHasher().putUnencodedChars(path);
    if (path.equals("[vdso]")) {
      return Optional.of(identity.hash());
    }
    Mapping header = headersByPath.get(path);
    if (header == null || !path.startsWith("/")) {
      return Optional.empty();
    }
    byte[] bytes = memory.readAt(header.start(), HEADER_BYTES);
    return new String(bytes, ISO_8859_1).contains(BUILD_ID_NOTE)
        ? Optional.of(identity.putBytes(bytes).hash())
        : Optional.empty();
  }

  private Optional<Mapping> findMapping(long address) {
    return Optional.ofNullable(mappingsByStart.floorEntry(address))
        .map(Map.Entry::getValue)
        .filter(mapping -> address < mapping.end());
  }
}
