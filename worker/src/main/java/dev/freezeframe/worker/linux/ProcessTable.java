package dev.freezeframe.worker.linux;

import java.io.File;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Reads procfs. A process that has gone yields an empty result. */
public final class ProcessTable {
  private final ReadBuffer buffer = new ReadBuffer();

  public static List<Integer> listAllPids() {
    return listNumericEntries("/proc");
  }

  public static List<Integer> listThreadIds(int pid) {
    return listNumericEntries("/proc/" + pid + "/task");
  }

  public static List<Integer> listDescriptorNumbers(int pid) {
    return listNumericEntries("/proc/" + pid + "/fd");
  }

  /** Returns the process group of {@code pid}, or a negative number if that process is gone. */
  public static int readGroupId(int pid) {
    return (int) SystemCall.GETPGID.tryInvoke(pid);
  }

  /** Returns whether {@code pid} is in the session of this process, as a task initially is. */
  public static boolean isInOwnSession(int pid) {
    return SystemCall.GETSID.tryInvoke(pid) == SystemCall.GETSID.tryInvoke(0);
  }

  /** Returns {@code rootPids} and their descendants, parents first. */
  public List<Integer> listTrees(List<Integer> rootPids) {
    List<Integer> pids = new ArrayList<>(rootPids);
    for (int index = 0; index < pids.size(); index++) {
      pids.addAll(listChildren(pids.get(index)));
    }
    return pids;
  }

  public List<Integer> listChildren(int pid) {
    List<Integer> children = new ArrayList<>();
    for (int threadId : listThreadIds(pid)) {
      readFile(pid, "task/" + threadId + "/children", buffer::readPids).ifPresent(children::addAll);
    }
    return children;
  }

  public Optional<ProcessStatus> readStatus(int pid) {
    return readFile(pid, "status", buffer::readLongStatus);
  }

  public String readCommandLine(int pid) {
    return readText(pid, "cmdline").replace('\0', ' ').strip();
  }

  /** Returns the content of the file {@code name} in the procfs directory of {@code pid}. */
  public String readText(int pid, String name) {
    return readFile(pid, name, file -> buffer.readText(file, 0)).orElse("");
  }

  private <T> Optional<T> readFile(int pid, String name, FileParser<T> parser) {
    try {
      return buffer.readFile("/proc/" + pid + "/" + name, parser);
    } catch (ErrnoException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Integer> listNumericEntries(String directory) {
    List<Integer> numbers = new ArrayList<>();
    for (String name : Objects.requireNonNullElse(new File(directory).list(), new String[0])) {
      if (Character.isDigit(name.charAt(0))) {
        numbers.add(Integer.parseInt(name));
      }
    }
    return numbers;
  }
}
