package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.List;

/**
 * Records what a new process does before it executes a program, like the file actions of {@code
 * posix_spawn}. The first action that fails ends the process and fails the {@link SpawnOperation}.
 */
public final class SpawnActions {
  private static final int CLONE_NEWNS = 0x20000;
  private static final int CLONE_NEWUSER = 0x10000000;
  private static final int CLONE_NEWPID = 0x20000000;
  private static final int MS_BIND = 0x1000;
  private static final int MS_MOVE = 0x2000;
  private static final int MS_REC = 0x4000;
  private static final int MS_SLAVE = 0x80000;
  private static final int DIRECTORY_MODE = 0755;
  private static final int REGULAR_FILE_MODE = 0100644;
  private static final int SIGCHLD = 17;
  private static final int LINUX_CAPABILITY_VERSION_3 = 0x20080522;
  private static final int CAP_SYS_ADMIN = 21;
  private static final int CAP_SYS_PTRACE = 19;
  private static final int PR_SET_PDEATHSIG = 1;
  private static final int CAP_SYS_TIME = 25;
  private static final int PR_CAPBSET_DROP = 24;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final int PR_CAP_AMBIENT = 47;
  private static final int PR_CAP_AMBIENT_RAISE = 2;
  private static final int SECCOMP_SET_MODE_FILTER = 1;
  private static final int SECCOMP_FILTER_FLAG_SPEC_ALLOW = 4;
  private static final int SECCOMP_FILTER_FLAG_NEW_LISTENER = 8;
  private static final int SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV = 32;
  private static final boolean SUPPORTS_KILLABLE_WAIT = KernelVersion.isAtLeast("5.19");

  /** The flags {@code nosuid}, {@code nodev} and {@code noexec}. */
  public static final int MOUNT_DATA_ONLY = 0x2 | 0x4 | 0x8;

  /** Occurs in the error of {@link #bindHostEntry}, for which a task is not at fault. */
  public static final String HOST_ENTRY_ACTION = "mount the host's entry";

  /** Adds actions. */
  @FunctionalInterface
  public interface Source {
    void addActions(SpawnActions actions) throws IOException;
  }

  private final CallChain chain;

  SpawnActions(CallChain chain) {
    this.chain = chain;
  }

  /**
   * Closes all other descriptors.
   *
   * @param sourceNumbers for each descriptor from 0, the number of its source. A source must not be
   *     one that an earlier entry replaces.
   */
  public void rearrangeDescriptors(List<Integer> sourceNumbers) {
    for (int target = 0; target < sourceNumbers.size(); target++) {
      int source = sourceNumbers.get(target);
      if (source != target) {
        addCall("duplicate a descriptor", SystemCall.DUP3, source, target, 0);
      }
    }
    closeDescriptorsFrom(sourceNumbers.size());
  }

  public void closeDescriptorsFrom(int firstNumber) {
    addCall("close descriptors", SystemCall.CLOSE_RANGE, firstNumber, Integer.MAX_VALUE, 0);
  }

  /** Makes the process, which must not lead a process group, the leader of a new session. */
  public void createSession() {
    addCall("create a session", SystemCall.SETSID);
  }

  public void setTag(long tag) {
    setLimits("RLIMIT_LOCKS", ProcessTags.RLIMIT_LOCKS, tag, tag);
  }

  /**
   * Enters a new user namespace with unchanged IDs. The process has every capability in it until it
   * executes a program.
   *
   * @param freeDescriptorNumber the lowest descriptor number that is not in use
   */
  public void createUserNamespace(int userId, int groupId, int freeDescriptorNumber)
      throws IOException {
    addCall("create a user namespace", SystemCall.UNSHARE, CLONE_NEWUSER);
    writeFile("/proc/self/setgroups", "deny", freeDescriptorNumber);
    writeFile("/proc/self/uid_map", formatIdMap(userId), freeDescriptorNumber);
    writeFile("/proc/self/gid_map", formatIdMap(groupId), freeDescriptorNumber);
  }

  /**
   * Enters a new mount namespace, whose mounts do not propagate to the old one. The next child
   * becomes PID 1 of a new PID namespace.
   */
  public void createMountAndPidNamespaces() throws IOException {
    addCall("create mount and PID namespaces", SystemCall.UNSHARE, CLONE_NEWNS | CLONE_NEWPID);
    addMountCall("change the propagation of /", "none", Path.of("/"), "", MS_REC | MS_SLAVE, "");
  }

  /**
   * Makes the process's PID namespace, whose procfs must be mounted, continue at {@code pid}.
   *
   * @param freeDescriptorNumber the lowest descriptor number that is not in use
   */
  public void setNextPid(int pid, int freeDescriptorNumber) throws IOException {
    writeFile("/proc/sys/kernel/ns_last_pid", Integer.toString(pid - 1), freeDescriptorNumber);
  }

  /** Enters the mount and PID namespaces, and optionally the user namespace, of a pidfd. */
  public void joinNamespaces(int pidDescriptorNumber, boolean includeUserNamespace) {
    int flags = CLONE_NEWNS | CLONE_NEWPID | (includeUserNamespace ? CLONE_NEWUSER : 0);
    addCall("join the namespaces", SystemCall.SETNS, pidDescriptorNumber, flags);
  }

  /**
   * Lets programs keep {@code CAP_SYS_PTRACE}, which the process must have, and no other. {@code
   * CAP_SYS_ADMIN} lasts until the exec, for {@link #tryInstallFilter}.
   */
  public void keepTracingCapability() {
    int mask = 1 << CAP_SYS_PTRACE;
    int setupMask = mask | (1 << CAP_SYS_ADMIN);
    addCall(
        "set capabilities",
        SystemCall.CAPSET,
        chain.getArena().allocateFrom(JAVA_INT, LINUX_CAPABILITY_VERSION_3, 0).address(),
        // The low and then the high words of the effective, permitted and inheritable sets.
        chain.getArena().allocateFrom(JAVA_INT, setupMask, setupMask, mask, 0, 0, 0).address());
    addCall(
        "keep CAP_SYS_PTRACE",
        SystemCall.PRCTL,
        PR_CAP_AMBIENT,
        PR_CAP_AMBIENT_RAISE,
        CAP_SYS_PTRACE,
        0,
        0);
  }

  /**
   * Keeps the programs that the process executes from setting the host's clock. It fails without
   * {@code CAP_SETPCAP}, which an ordinary user lacks along with {@code CAP_SYS_TIME}.
   */
  public void tryDropClockCapability() {
    chain.addUncheckedCall(
        SystemCall.FUNCTION,
        SystemCall.PRCTL.prependNumber(PR_CAPBSET_DROP, CAP_SYS_TIME, 0, 0, 0));
  }

  /** Ignores a failure, which the action that needs {@code directory} reports. */
  public void tryCreateDirectory(Path directory) throws IOException {
    chain.addUncheckedCall(
        SystemCall.FUNCTION,
        SystemCall.MKDIRAT.prependNumber(
            Descriptor.AT_FDCWD, allocateString(directory.toString()), DIRECTORY_MODE));
  }

  /** Mounts a file system that has no backing device. */
  public void mountFileSystem(String type, Path target, int flags, String options)
      throws IOException {
    addMountCall("mount " + type + " on " + target, "freezeframe", target, type, flags, options);
  }

  /** Makes {@code source} and the mounts below it visible at {@code target}. */
  public void bindMount(Path source, Path target) throws IOException {
    addMountCall(
        "mount " + source + " on " + target, source.toString(), target, "", MS_BIND | MS_REC, "");
  }

  /** Moves the mount at {@code source} and the mounts below it to {@code target}. */
  public void moveMount(Path source, Path target) throws IOException {
    addMountCall("move a mount to " + target, source.toString(), target, "", MS_MOVE, "");
  }

  /** Ignores a failure, since {@code link} can remain from an earlier sandbox of the attempt. */
  public void tryCreateLink(Path link, Path target) throws IOException {
    chain.addUncheckedCall(
        SystemCall.FUNCTION,
        SystemCall.SYMLINKAT.prependNumber(
            allocateString(target.toString()),
            Descriptor.AT_FDCWD,
            allocateString(link.toString())));
  }

  /** Ignores a failure, which the action that needs {@code file} reports. */
  public void tryCreateFile(Path file) throws IOException {
    chain.addUncheckedCall(
        SystemCall.FUNCTION,
        SystemCall.MKNODAT.prependNumber(
            Descriptor.AT_FDCWD, allocateString(file.toString()), REGULAR_FILE_MODE, 0));
  }

  /**
   * Like {@link #bindMount}, for absolute paths with any bytes. A directory that has been deleted
   * stays empty.
   */
  public void bindHostEntry(Path source, Path target, boolean isDirectory) {
    chain.addCheckedCall(
        HOST_ENTRY_ACTION + " " + source,
        /* returnsOnSuccess= */ true,
        isDirectory ? ErrnoException.ENOENT : 0,
        SystemCall.FUNCTION,
        SystemCall.MOUNT.prependNumber(
            allocatePathBytes(source), allocatePathBytes(target), 0, MS_BIND | MS_REC, 0));
  }

  /** Only the URI of a path exposes bytes that are not UTF-8. */
  private long allocatePathBytes(Path path) {
    String encodedPath = path.toUri().getRawPath().replace("+", "%2B");
    return chain
        .getArena()
        .allocateFrom(URLDecoder.decode(encodedPath, ISO_8859_1), ISO_8859_1)
        .address();
  }

  public void setMode(Path path, int mode) throws IOException {
    addCall(
        "set the mode of " + path,
        SystemCall.FCHMODAT,
        Descriptor.AT_FDCWD,
        allocateString(path.toString()),
        mode);
  }

  /** Mounts {@code replacement} on {@code target}, unless that has been deleted. */
  public void hidePath(Path target, Path replacement) throws IOException {
    chain.addCheckedCall(
        "hide " + target,
        /* returnsOnSuccess= */ true,
        ErrnoException.ENOENT,
        SystemCall.FUNCTION,
        SystemCall.MOUNT.prependNumber(
            allocateString(replacement.toString()),
            allocateString(target.toString()),
            0,
            MS_BIND,
            0));
  }

  /** Changes the root directory of every process in the mount namespace. */
  public void pivotRoot(Path newRoot, Path oldRootMountPoint) throws IOException {
    addCall(
        "make " + newRoot + " the root directory",
        SystemCall.PIVOT_ROOT,
        allocateString(newRoot.toString()),
        allocateString(oldRootMountPoint.toString()));
  }

  public void changeDirectory(Path directory) throws IOException {
    addCall(
        "change to the directory " + directory,
        SystemCall.CHDIR,
        allocateString(directory.toString()));
  }

  /** Makes the kernel kill the process when its parent thread exits. */
  public void killOnParentExit() {
    addCall(
        "set the parent-death signal", SystemCall.PRCTL, PR_SET_PDEATHSIG, Signal.KILL.getNumber());
  }

  /** Makes the kernel reap the children of the process, also after it executes a program. */
  public void ignoreChildExits() {
    setSignalIgnored(SIGCHLD, /* ignored= */ true);
  }

  /**
   * Lets a process with the worker's capabilities install a filter. Without {@code CAP_SYS_ADMIN}
   * that takes {@code no_new_privs}, which disables set-user-ID programs and file capabilities.
   */
  public void permitFilters() {
    int pid = (int) ProcessHandle.current().pid();
    String capabilities = ThreadStatus.readStatus(new ProcessTable(), pid, pid).getField("CapEff");
    if (!new BigInteger("0" + capabilities, 16).testBit(CAP_SYS_ADMIN)) {
      addCall("set no_new_privs", SystemCall.PRCTL, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    }
  }

  /**
   * Installs {@code filter}, which takes {@code CAP_SYS_ADMIN} in the process's user namespace or
   * {@link #permitFilters}, and sends its listener over a socket. If the kernel refuses the filter,
   * nothing is sent.
   *
   * @param freeDescriptorNumber the lowest descriptor number that is not in use
   */
  public void tryInstallFilter(SeccompFilter filter, int socketNumber, int freeDescriptorNumber) {
    // Before Linux 5.16, a filter would otherwise turn on slow mitigations of speculation.
    int flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    if (SUPPORTS_KILLABLE_WAIT) {
      // A signal could otherwise fail a call whose answer the kernel has accepted.
      flags |= SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    }
    long message = DescriptorSockets.createMessage(chain.getArena(), List.of(freeDescriptorNumber));
    chain.addUncheckedCall(
        SystemCall.FUNCTION,
        SystemCall.SECCOMP.prependNumber(
            SECCOMP_SET_MODE_FILTER, flags, filter.getProgramAddress()));
    chain.addUncheckedCall(
        SystemCall.FUNCTION,
        SystemCall.SENDMSG.prependNumber(socketNumber, message, DescriptorSockets.SEND_FLAGS));
    // A listener that nobody else holds would make the process wait forever.
    chain.addUncheckedCall(
        SystemCall.FUNCTION, SystemCall.CLOSE.prependNumber(freeDescriptorNumber));
  }

  /**
   * Must be the last action.
   *
   * @param arguments the absolute path of the program, and its arguments
   * @param environment entries of the form {@code NAME=VALUE}
   */
  public void executeProgram(List<String> arguments, List<String> environment) throws IOException {
    chain.addCheckedCall(
        "execute " + arguments.getFirst(),
        /* returnsOnSuccess= */ false,
        SystemCall.FUNCTION,
        SystemCall.EXECVE.prependNumber(
            allocateString(arguments.getFirst()),
            allocateStrings(arguments),
            allocateStrings(environment)));
  }

  void createProcessGroup() {
    addCall("create a process group", SystemCall.SETPGID, 0, 0);
  }

  void setDescriptorLimits(DescriptorTable.Limits limits) {
    setLimits("RLIMIT_NOFILE", DescriptorTable.RLIMIT_NOFILE, limits.soft(), limits.hard());
  }

  /** Has no effect if it would raise the priority and the process is not permitted to. */
  void trySetNiceValue(long niceValue) {
    chain.addUncheckedCall(
        SystemCall.FUNCTION,
        SystemCall.SETPRIORITY.prependNumber(ThreadPriority.PRIO_PROCESS, 0, niceValue));
  }

  /** Cannot fail for a signal whose action can be changed. */
  void setSignalIgnored(int signalNumber, boolean ignored) {
    // The handler, which is SIG_IGN or SIG_DFL, and then the flags, the restorer and the mask.
    long action = chain.getArena().allocateFrom(JAVA_LONG, ignored ? 1 : 0, 0, 0, 0).address();
    chain.addUncheckedCall(
        SystemCall.FUNCTION,
        SystemCall.RT_SIGACTION.prependNumber(signalNumber, action, 0, Long.BYTES));
  }

  /**
   * Writes ASCII text to an existing file.
   *
   * @param freeDescriptorNumber the lowest descriptor number that is not in use
   */
  public void writeFile(String path, String text, int freeDescriptorNumber) throws IOException {
    addCall(
        "open " + path,
        SystemCall.OPENAT,
        Descriptor.AT_FDCWD,
        allocateString(path),
        Descriptor.Access.WRITE.flags);
    addCall(
        "write " + path,
        SystemCall.WRITE,
        freeDescriptorNumber,
        allocateString(text),
        text.length());
    addCall("close " + path, SystemCall.CLOSE, freeDescriptorNumber);
  }

  private void setLimits(String name, int resource, long softLimit, long hardLimit) {
    long limits = chain.getArena().allocateFrom(JAVA_LONG, softLimit, hardLimit).address();
    addCall("set " + name, SystemCall.PRLIMIT64, 0, resource, limits, 0);
  }

  private static String formatIdMap(int id) {
    return Integer.toUnsignedString(id) + " " + Integer.toUnsignedString(id) + " 1";
  }

  private void addMountCall(
      String description, String source, Path target, String type, int flags, String options)
      throws IOException {
    addCall(
        description,
        SystemCall.MOUNT,
        allocateString(source),
        allocateString(target.toString()),
        allocateString(type),
        flags,
        options.isEmpty() ? 0 : allocateString(options));
  }

  private void addCall(String description, SystemCall call, long... arguments) {
    chain.addCheckedCall(
        description,
        /* returnsOnSuccess= */ true,
        SystemCall.FUNCTION,
        call.prependNumber(arguments));
  }

  private long allocateString(String text) throws IOException {
    if (text.indexOf('\0') >= 0) {
      throw new IOException("a path or an argument contains a NUL character");
    }
    return chain.getArena().allocateFrom(text).address();
  }

  private long allocateStrings(List<String> strings) throws IOException {
    MemorySegment pointers = chain.getArena().allocate(JAVA_LONG, strings.size() + 1L);
    for (int index = 0; index < strings.size(); index++) {
      pointers.setAtIndex(JAVA_LONG, index, allocateString(strings.get(index)));
    }
    return pointers.address();
  }
}
