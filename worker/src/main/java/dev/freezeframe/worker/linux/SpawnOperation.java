package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts programs that share a new process group and what a short-lived setup process has prepared,
 * such as namespaces. They become children of the JVM, with no ignored or blocked signals, and with
 * the descriptor limit and nice value that the JVM was started with.
 */
public final class SpawnOperation implements AutoCloseable {
  private static final int CLONE_PARENT = 0x8000;

  /**
   * Half of a sandbox's setup timeout, so that a setup that has waited can still succeed. After it,
   * only a file that was open for writing when the stalled child was created fails to execute.
   */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);

  static final DescriptorCopies DESCRIPTOR_COPIES = new DescriptorCopies(COPY_TIMEOUT);

  private final ProcessSpawner spawner;
  private final List<Descriptor> descriptors = new ArrayList<>();

  /** Written by the kernel while the spawning thread is suspended, and 0 without a process. */
  private final MemorySegment setupPid = Arena.ofAuto().allocate(JAVA_INT);

  private volatile boolean aborted;

  /**
   * @param inheritedDescriptors the setup process's descriptors, by number from 0. The caller may
   *     close them once this constructor returns.
   */
  public SpawnOperation(ProcessSpawner spawner, List<Descriptor> inheritedDescriptors)
      throws ErrnoException {
    this.spawner = spawner;
    try {
      for (Descriptor descriptor : inheritedDescriptors) {
        descriptors.add(descriptor.duplicate(inheritedDescriptors.size()));
      }
    } catch (ErrnoException e) {
      close();
      throw e;
    }
  }

  /**
   * Waits until the children of other operations have closed their copies of the JVM's descriptors,
   * for at most {@link #COPY_TIMEOUT} or until {@link #abortSpawn}. Must precede {@link
   * #startPrograms} if a program may execute a file that the JVM has written.
   */
  public void waitForDescriptorCopies() {
    DESCRIPTOR_COPIES.waitUntilClosed(() -> aborted);
  }

  /**
   * Blocks the calling platform thread until every program is executing. After a failure, no
   * process is left. May be called again once it has returned, and needs one free descriptor per
   * program.
   *
   * @param setup the actions of the setup process
   * @param programs for each process that the setup process then starts, the actions that end with
   *     {@link SpawnActions#executeProgram}. One begins when the previous one is executing.
   * @return the processes, in the order of {@code programs}
   */
  public List<ChildProcess> startPrograms(
      SpawnActions.Source setup, List<SpawnActions.Source> programs) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pids = arena.allocate(JAVA_INT, programs.size());
      try (DescriptorCopies.Copy copy = DESCRIPTOR_COPIES.beginCopy()) {
        CallChain chain = createChain(arena, copy, setup, programs, pids);
        checkNotAborted();
        chain.runChildProcess(setupPid);
        return adoptPrograms(chain, pids.toArray(JAVA_INT));
      }
    }
  }

  /** Kills the processes of an unfinished {@link #startPrograms}. Thread-safe. */
  public synchronized void abortSpawn() {
    aborted = true;
    killSetupGroup();
  }

  private synchronized void killSetupGroup() {
    int pid = setupPid.get(JAVA_INT, 0);
    if (pid > 0) {
      Signal.KILL.sendToPid(pid);
      Signal.KILL.sendToGroup(pid);
    }
  }

  private CallChain createChain(
      Arena arena,
      DescriptorCopies.Copy copy,
      SpawnActions.Source setup,
      List<SpawnActions.Source> programs,
      MemorySegment pids)
      throws IOException {
    var chain = new CallChain(arena);
    var actions = new SpawnActions(chain);
    InheritedAttributes.resetSignals(actions);
    chain.unblockSignals();
    actions.createProcessGroup();
    // Before anything that can hang, or the worker's pipes and locks would outlive the worker.
    actions.rearrangeDescriptors(descriptors.stream().map(Descriptor::getNumber).toList());
    chain.addMemoryFill(copy.getClosedFlag(), 1);
    InheritedAttributes.restoreDescriptorLimit(actions);
    InheritedAttributes.restoreNiceValue(actions);
    setup.addActions(actions);
    for (int index = 0; index < programs.size(); index++) {
      var programChain = new CallChain(arena);
      programs.get(index).addActions(new SpawnActions(programChain));
      MemorySegment pid = pids.asSlice(index * JAVA_INT.byteSize(), JAVA_INT);
      chain.addChildProcess(programChain, CLONE_PARENT, pid);
    }
    return chain;
  }

  private List<ChildProcess> adoptPrograms(CallChain chain, int[] pids) throws IOException {
    List<ChildProcess> processes = new ArrayList<>();
    try {
      chain.checkResults();
      checkNotAborted();
      for (int pid : pids) {
        processes.add(spawner.adoptChild(pid));
      }
      return processes;
    } catch (IOException e) {
      // The processes may still use the chain's memory, which must not be freed before they exit.
      killSetupGroup();
      for (int index = pids.length - 1; index >= processes.size(); index--) {
        if (pids[index] > 0) {
          // The program may have left that group.
          Signal.KILL.sendToPid(pids[index]);
          SystemCall.WAIT4.tryInvoke(pids[index]);
        }
      }
      ChildProcess.killAndReap(processes);
      throw e;
    } finally {
      SystemCall.WAIT4.tryInvoke(takeSetupPid());
    }
  }

  private synchronized void checkNotAborted() throws IOException {
    if (aborted) {
      throw new IOException("the start of the processes was aborted");
    }
  }

  /** Keeps {@link #abortSpawn} from signaling the PID once it can be reused. */
  private synchronized int takeSetupPid() {
    int pid = setupPid.get(JAVA_INT, 0);
    setupPid.set(JAVA_INT, 0, 0);
    return pid;
  }

  @Override
  public void close() {
    descriptors.forEach(Descriptor::close);
  }
}
