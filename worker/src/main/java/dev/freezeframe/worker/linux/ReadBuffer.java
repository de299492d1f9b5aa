package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A reusable buffer that reads and parses small kernel files. Not thread-safe. */
public final class ReadBuffer {
  private static final int CHUNK_BYTES = 2048;

  /** procfs ends a read early only if the next record does not fit, and records are short. */
  private static final int FULL_CHUNK_BYTES = CHUNK_BYTES - 64;

  private final MemorySegment chunk = Arena.ofAuto().allocate(CHUNK_BYTES);
  private byte[] content = new byte[CHUNK_BYTES];
  private int length;
  private int position;

  /** Opens and parses the procfs file {@code path}. Returns nothing if its process is gone. */
  <T> Optional<T> readFile(String path, FileParser<T> parser) throws ErrnoException {
    chunk.setString(0, path);
    long result =
        SystemCall.OPENAT.tryInvokeFast(
            Descriptor.AT_FDCWD, chunk.address(), Descriptor.Access.READ.flags, 0, 0);
    try {
      if (result < 0) {
        throw new ErrnoException("cannot open " + path, (int) -result);
      }
      return Optional.of(parser.parseFile(new Descriptor(result)));
    } catch (ErrnoException e) {
      if (e.isProcessGone()) {
        return Optional.empty();
      }
      throw e;
    } finally {
      if (result >= 0) {
        SystemCall.CLOSE.tryInvokeOnce(result, 0, 0, 0, 0);
      }
    }
  }

  /** Reads the text from {@code offset} to the end of {@code file}. */
  public String readText(Descriptor file, long offset) throws ErrnoException {
    loadContent(file, offset);
    return new String(content, 0, length, UTF_8);
  }

  /** Reads a {@code children} file. */
  public List<Integer> readPids(Descriptor file) throws ErrnoException {
    loadContent(file, 0);
    List<Integer> pids = new ArrayList<>();
    while (position < length) {
      pids.add(parseField());
    }
    return pids;
  }

  /** Reads a {@code status} file, which unlike {@code stat} never waits for an exec. */
  public ProcessStatus readLongStatus(Descriptor file) throws ErrnoException {
    String text = readText(file, 0);
    return new ProcessStatus(
        text.charAt(findValue(text, "\nState:\t")),
        (int) parseValue(text, "\nPPid:\t", 10),
        (int) parseValue(text, "\nThreads:\t", 10));
  }

  private static int findValue(String text, String label) {
    return text.indexOf(label) + label.length();
  }

  private static long parseValue(String text, String label, int radix) {
    int start = findValue(text, label);
    return Long.parseUnsignedLong(text, start, text.indexOf('\n', start), radix);
  }

  private int parseField() {
    int value = 0;
    while (position < length && content[position] != ' ' && content[position] != '\n') {
      value = value * 10 + content[position++] - '0';
    }
    position++;
    return value;
  }

  private void loadContent(Descriptor file, long offset) throws ErrnoException {
    length = 0;
    position = 0;
    int byteCount;
    do {
      byteCount =
          (int)
              SystemCall.PREAD64.checkResult(
                  SystemCall.PREAD64.tryInvokeFast(
                      file.getNumber(), chunk.address(), CHUNK_BYTES, offset + length, 0));
      if (length + byteCount > content.length) {
        content = Arrays.copyOf(content, content.length * 2);
      }
      MemorySegment.copy(chunk, JAVA_BYTE, 0, content, length, byteCount);
      length += byteCount;
    } while (byteCount >= FULL_CHUNK_BYTES);
  }
}
