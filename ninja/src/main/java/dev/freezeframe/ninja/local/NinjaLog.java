package dev.freezeframe.ninja.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.ninja.manifest.BuildEdge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The file {@code .ninja_log}, which has the command that built each output. After the header, a
 * line has a start time, an end time, a modification time, the output and the hash of its command,
 * separated by tabs. Not thread-safe.
 */
final class NinjaLog {
  private static final String HEADER_PREFIX = "# ninja log v";
  private static final int MIN_VERSION = 5;
  private static final int MAX_VERSION = 7;
  private static final int FIELD_COUNT = 5;

  /** The times of the start and the end are relative to the start of {@code ninja}. */
  record Entry(int startMs, int endMs, long modifiedTimeNanos, long commandHash) {
    /** Makes {@code ninja} run the edge, unless that is a generator. */
    static final Entry INVALID = new Entry(0, 0, 0, 0);

    static Entry forRemoteExecution(long modifiedTimeNanos, long commandHash) {
      return new Entry(0, 0, modifiedTimeNanos, commandHash);
    }

    long getDurationNanos() {
      return TimeUnit.MILLISECONDS.toNanos(endMs - startMs);
    }

    boolean isLocalExecution() {
      return endMs > 0;
    }
  }

  private final Path file;
  private final Map<String, Entry> entriesByOutput = new LinkedHashMap<>();
  private Optional<String> header = Optional.empty();
  private final Set<String> changedOutputs = new LinkedHashSet<>();
  private Optional<FileStatus> status;
  private int lineCount;

  /** The file has {@link #header}, and its last line is complete. */
  private boolean isAppendable;

  NinjaLog(Path file) throws IOException {
    this.file = file;
    this.status = findStatus();
    if (status.isPresent()) {
      String text = new String(Files.readAllBytes(file), UTF_8);
      header = text.lines().findFirst().filter(line -> line.startsWith(HEADER_PREFIX));
      // Like ninja, it ignores a log without a header.
      header.ifPresent(_ -> text.lines().skip(1).forEach(this::parseLine));
      isAppendable = header.isPresent() && text.endsWith("\n");
    }
  }

  /** {@code output} is spelled as in the manifest. */
  Optional<Entry> findEntry(String output) {
    return Optional.ofNullable(entriesByOutput.get(output));
  }

  /** Returns false if the hash function of the log's version is unknown. */
  boolean isSupported() {
    return getVersion() >= MIN_VERSION && getVersion() <= MAX_VERSION;
  }

  long hashCommand(BuildEdge edge) {
    String command = edge.statement().getCommand();
    String responseFile = edge.statement().expandVariable("rspfile_content");
    return CommandHashes.hashCommand(
        responseFile.isEmpty() ? command : command + ";rspfile=" + responseFile, getVersion());
  }

  /** Returns whether {@code ninja} has never written to it, and uses another version. */
  boolean needsConversion() {
    return !entriesByOutput.isEmpty()
        && !hasLocalExecutions()
        && isSupported()
        && findInstalledVersion().filter(version -> version != getVersion()).isPresent();
  }

  /** The caller must then replace the hashes of the commands. */
  void useInstalledVersion() {
    header = Optional.empty();
    isAppendable = false;
    changedOutputs.addAll(entriesByOutput.keySet());
  }

  boolean hasLocalExecutions() {
    return entriesByOutput.values().stream().anyMatch(Entry::isLocalExecution);
  }

  /** Returns whether the file is the one that this instance has last read or written. */
  boolean isCurrent() throws IOException {
    return status.equals(findStatus());
  }

  void putEntry(String output, Entry entry) {
    if (!entry.equals(entriesByOutput.put(output, entry))) {
      changedOutputs.add(output);
    }
  }

  /** Appends, as {@code ninja} does, until half of the lines are obsolete. */
  void saveChanges() throws IOException {
    if (changedOutputs.isEmpty()) {
      return;
    }
    lineCount += changedOutputs.size();
    if (isAppendable && lineCount <= 2 * entriesByOutput.size() && isCurrent()) {
      Files.writeString(file, formatLines(changedOutputs), StandardOpenOption.APPEND);
    } else {
      String text = getHeader() + "\n" + formatLines(entriesByOutput.keySet());
      Files.createDirectories(file.resolveSibling(""));
      AtomicFiles.replaceFile(file, temporaryFile -> Files.writeString(temporaryFile, text));
      lineCount = entriesByOutput.size();
      isAppendable = true;
    }
    status = findStatus();
    changedOutputs.clear();
  }

  private String formatLines(Set<String> outputs) {
    StringBuilder text = new StringBuilder();
    for (String output : outputs) {
      Entry entry = findEntry(output).orElseThrow();
      text.append(entry.startMs()).append('\t').append(entry.endMs()).append('\t');
      text.append(entry.modifiedTimeNanos()).append('\t').append(output).append('\t');
      text.append(Long.toHexString(entry.commandHash())).append('\n');
    }
    return text.toString();
  }

  private Optional<FileStatus> findStatus() throws IOException {
    return Files.isRegularFile(file)
        ? Optional.of(FileStatus.readStatus(file.toRealPath()))
        : Optional.empty();
  }

  /** A new log has the version of the installed {@code ninja}, which discards any other. */
  private String getHeader() {
    if (header.isEmpty()) {
      header = Optional.of(HEADER_PREFIX + findInstalledVersion().orElse(MAX_VERSION));
    }
    return header.get();
  }

  /** Ninja 1.11 writes v5, and each of the next two releases has raised that. */
  private static Optional<Integer> findInstalledVersion() {
    return LocalNinja.findMinorVersion()
        .map(minor -> Math.clamp(minor - 6, MIN_VERSION, MAX_VERSION));
  }

  private int getVersion() {
    try {
      return Integer.parseInt(getHeader().substring(HEADER_PREFIX.length()));
    } catch (NumberFormatException _) {
      return 0;
    }
  }

  private void parseLine(String line) {
    lineCount++;
    String[] fields = line.split("\t", -1);
    try {
      if (fields.length == FIELD_COUNT) {
        entriesByOutput.put(
            fields[3],
            new Entry(
                Integer.parseInt(fields[0]),
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseUnsignedLong(fields[4], 16)));
      }
    } catch (NumberFormatException _) {
      // The line is truncated, so its edge runs again.
    }
  }
}
