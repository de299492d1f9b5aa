package dev.freezeframe.worker.observation;

import dev.freezeframe.action.DigestSource;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.linux.InterruptedCalls;
import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.RootDirectory;
import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeccompListener;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.observation.FileAccess.Operation;
import dev.freezeframe.worker.sandbox.SystemCallHandler;
import dev.freezeframe.worker.sandbox.TemporaryDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the file accesses of one attempt. While a call waits, it gathers only what cannot be
 * found out later.
 */
public final class AccessRecorder implements SystemCallHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccessRecorder.class);

  /** Takes about 60 MB. A compile makes a thousand distinct accesses. */
  private static final int MAX_ACCESS_COUNT = 200_000;

  /** Their libuv batches {@code epoll_ctl} calls in an io_uring if the kernel permits one. */
  private static final Pattern CMAKE_PROGRAM = Pattern.compile(".*/bin/(cmake|cpack|ctest)");

  private static final int SECCOMP_FILTER_FLAG_NEW_LISTENER = 8;

  private static final Set<ObservedCall> MOUNT_CALLS =
      Set.of(
          ObservedCall.CHROOT,
          ObservedCall.FSMOUNT,
          ObservedCall.MOUNT,
          ObservedCall.MOVE_MOUNT,
          ObservedCall.PIVOT_ROOT,
          ObservedCall.SETNS);

  private final Instant startTime = Instant.now();

  /** Held while there are processes, and guards the fields below. */
  private final Lock recordingLock = new ReentrantLock();

  private final SequencedMap<FileAccess, FileAccess.Lookup> accesses = new LinkedHashMap<>();

  private final RootPaths rootPaths;
  private final DirectoryCopyUp copyUp;
  private final WorkingDirectoryCache workingDirectory = new WorkingDirectoryCache();
  private final ExistenceTests existenceTests = new ExistenceTests();
  private final ReplacedSourceGuard sourceGuard = new ReplacedSourceGuard();
  private final PurityMonitor purity = new PurityMonitor();
  private Optional<String> incompletenessReason = Optional.of("it ran without the seccomp filter");
  private @Nullable CallArguments arguments;
  private boolean hasInterruptedCall;
  private volatile Set<String> replacedPaths = Set.of();
  private volatile Set<String> crossedDirectories = Set.of();
  private volatile Set<String> executedPaths = Set.of();
  private volatile Optional<String> hiddenRead = Optional.empty();
  private volatile TemporaryDirectories temporaryDirectories = TemporaryDirectories.IN_MEMORY;
  private volatile Optional<AllocationObserver> allocations = Optional.empty();
  private volatile Optional<AccessFiller> filler = Optional.empty();

  /** The kernel permits only one seccomp listener for a process. */
  private boolean hasRequestedListener;

  /** Once the task has created or moved a link, any path can lead to the host. */
  private boolean mayHaveCreatedLink;

  /**
   * Ends the recording of an unobservable task. A lookup could wait for the task's own FUSE server,
   * whose calls wait for this handler.
   */
  private boolean mayHaveChangedMounts;

  public AccessRecorder(RootPaths rootPaths) {
    this.rootPaths = rootPaths;
    this.copyUp = new DirectoryCopyUp(rootPaths.getRoots());
  }

  /** Creates the recorder of a task without roots. */
  public AccessRecorder() {
    this(new RootPaths(List.of(), List.of()));
  }

  /** Passes the calls on to {@code observer}, since a task can have only one handler. */
  public AccessRecorder includeObserver(AllocationObserver observer) {
    allocations = Optional.of(observer);
    return this;
  }

  /** Must be called if the sandbox shares host paths. */
  public void setTemporaryDirectories(TemporaryDirectories directories) {
    temporaryDirectories = directories;
  }

  /** Returns one of the {@link HiddenReads}, once observations have been collected. */
  public Optional<String> findHiddenRead() {
    return hiddenRead;
  }

  public ReplacedSourceGuard getSourceGuard() {
    return sourceGuard;
  }

  /** Must precede the launch of a task that has some. */
  public void setMissingFiles(MissingFiles files) {
    filler =
        Optional.of(
            new AccessFiller(files, path -> !mayHaveCreatedLink && rootPaths.containsPath(path)));
  }

  @Override
  public SeccompFilter getFilter() {
    return ObservedCall.FILTER;
  }

  @Override
  public void handleCalls(SeccompListener listener) {
    recordingLock.lock();
    try {
      incompletenessReason = Optional.empty();
      var interruptions = new InterruptedCalls(listener, this::findInterruptionCause);
      while (listener.receiveCall()) {
        if (interruptions.inspectCall()) {
          listener.continueCall();
        } else {
          handleCall(listener);
        }
      }
      hasInterruptedCall = interruptions.mayHaveFailedCall();
    } finally {
      if (arguments != null) {
        arguments.root().close();
      }
      recordingLock.unlock();
    }
  }

  /**
   * Returns the attempt's observations, or nothing if it may have read more. Its sandbox must have
   * exited.
   */
  public Optional<List<Observation>> collectObservations(
      ObservationScope scope, DigestSource hostDigests) {
    recordingLock.lock();
    try {
      if (incompletenessReason.isPresent()) {
        throw new UnobservableException(incompletenessReason.get());
      }
      if (sourceGuard.refusesCalls()) {
        throw new UnobservableException("its access to a replaced source was refused");
      }
      var files = new InitialFiles(scope, temporaryDirectories, hostDigests, accesses.size());
      var collector = new ObservationCollector(files, startTime);
      List<Observation> observations = collector.collectObservations(accesses);
      replacedPaths = collector.getReplacedPaths();
      crossedDirectories = collector.getCrossedDirectories();
      executedPaths = collector.getExecutedPaths();
      hiddenRead = collector.findHiddenRead();
      return Optional.of(observations);
    } catch (IOException e) {
      LOGGER.info("The reads of a task are unknown: {}", e.getMessage());
      return Optional.empty();
    } catch (RuntimeException e) {
      LOGGER.error("Cannot compute the observations of a task", e);
      return Optional.empty();
    } finally {
      recordingLock.unlock();
    }
  }

  /**
   * Returns what is known of the reads if {@link #collectObservations} has returned nothing. The
   * attempt may have read more, so these cannot justify a reuse.
   */
  public List<Observation> collectPartialObservations(
      ObservationScope scope, DigestSource hostDigests) {
    recordingLock.lock();
    try {
      var files = new InitialFiles(scope, temporaryDirectories, hostDigests, accesses.size());
      var collector = new ObservationCollector(files, startTime);
      List<Observation> observations = collector.collectPartialObservations(accesses);
      hiddenRead = collector.findHiddenRead();
      return observations;
    } catch (IOException | RuntimeException e) {
      LOGGER.info("None of the reads of a task are known: {}", e.getMessage());
      return List.of();
    } finally {
      recordingLock.unlock();
    }
  }

  /**
   * Returns whether the task has discarded the content at the absolute {@code path} without reading
   * it. It is false until {@link #collectObservations} has succeeded.
   */
  public boolean hasReplacedFile(String path) {
    return replacedPaths.contains(path);
  }

  /**
   * Like {@link #hasReplacedFile}, for a directory that it has left by ".." or entered by an alias.
   */
  public boolean hasCrossedDirectory(String path) {
    return crossedDirectories.contains(path);
  }

  /** Like {@link #hasReplacedFile}, for a program that it has executed. */
  public boolean hasExecuted(String path) {
    return executedPaths.contains(path);
  }

  /**
   * Returns whether the recording may have failed a call with {@code EINTR} or {@code EBUSY}, or
   * has damaged a directory, in which case the task has to run again without it. The sandbox must
   * have exited.
   */
  public boolean mayHaveFailedCall() {
    recordingLock.lock();
    try {
      return hasRequestedListener || copyUp.hasDamagedDirectory() || hasInterruptedCall;
    } finally {
      recordingLock.unlock();
    }
  }

  /** See {@link DirectoryCopyUp#findDetachedPath}. The sandbox must have exited. */
  public Optional<String> findDetachedDirectory() {
    recordingLock.lock();
    try {
      return copyUp.findDetachedPath();
    } finally {
      recordingLock.unlock();
    }
  }

  /** Returns why the accesses are incomplete, if they are. The sandbox must have exited. */
  public Optional<String> findIncompletenessReason() {
    recordingLock.lock();
    try {
      return incompletenessReason;
    } finally {
      recordingLock.unlock();
    }
  }

  /** Returns why the attempt is no pure compile, archive or link. The sandbox must have exited. */
  public Optional<String> findImpurity() {
    recordingLock.lock();
    try {
      return purity.findObjection();
    } finally {
      recordingLock.unlock();
    }
  }

  private void handleCall(SeccompListener listener) {
    int accessCount = accesses.size();
    Optional<String> failure = Optional.empty();
    boolean refused = false;
    try {
      allocations.ifPresent(observer -> observer.inspectCall(listener));
      refused = isOptionalRingSetup(listener);
      if (!refused) {
        inspectCall(listener);
      }
    } catch (MissingFiles.FillException _) {
      refused = true;
    } catch (IOException | RuntimeException e) {
      failure = Optional.of(String.valueOf(e.getMessage()));
      sourceGuard.markIncomplete();
      // A server that the task connects to cannot see its mounts.
      refused =
          e instanceof UnobservableException
              && listener.getNumber() != ObservedCall.CONNECT.getNumber()
              && !tryFillAllFiles();
    }
    if (sourceGuard.refusesCalls()) {
      // The caller must not act on the refusal in the time until its sandbox is killed.
      if (listener.isCallPending()) {
        Signal.KILL.sendToPid(listener.getThreadId());
      }
      refused = true;
    }
    if (!(refused ? listener.refuseCall() : listener.continueCall())) {
      // An interrupted call has not executed. If it is restarted, it arrives again.
      workingDirectory.invalidateDirectory();
      while (accesses.size() > accessCount) {
        accesses.pollLastEntry();
      }
      return;
    }

    if (failure.isPresent() && incompletenessReason.isEmpty()) {
      incompletenessReason = failure;
    }
  }

  /** Precedes the worker's own read of {@code layerFile}, which the task may only have deleted. */
  public void fillFile(Path layerFile) throws IOException {
    if (filler.isPresent()) {
      FileStatus status = FileStatus.readStatus(layerFile);
      filler.get().files().fillFile(status.inode(), status.sizeBytes());
    }
  }

  /** Precedes a call that can reach any file. */
  private boolean tryFillAllFiles() {
    try {
      if (filler.isPresent()) {
        filler.get().files().fillAllFiles();
      }
      return true;
    } catch (IOException e) {
      // After any other failure the call can proceed, since an early read discards the attempt.
      return !(e instanceof MissingFiles.FillException);
    }
  }

  /** Of the observed calls, only {@code connect} and the open of a FIFO wait for a signal. */
  private InterruptedCalls.Cause findInterruptionCause(int number, long[] values)
      throws IOException {
    Optional<ObservedCall> call = ObservedCall.findCall(number);
    if (call.isEmpty()) {
      return InterruptedCalls.Cause.CALL;
    }
    boolean mayBlock =
        switch (call.get()) {
          case CONNECT -> true;
          case CREAT, OPEN -> mayBeFifo(CallArguments.AT_FDCWD, values[0]);
          case OPENAT, OPENAT2 -> mayBeFifo((int) values[0], values[1]);
          default -> false;
        };
    return mayBlock ? InterruptedCalls.Cause.EITHER : InterruptedCalls.Cause.FILTER;
  }

  private boolean mayBeFifo(int directoryNumber, long pathAddress) throws IOException {
    if (arguments == null || mayHaveChangedMounts) {
      return true;
    }
    workingDirectory.invalidateDirectory();
    String path = arguments.memory().readString(arguments.listener().getThreadId(), pathAddress);
    Optional<String> resolved = arguments.resolvePath(directoryNumber, path);
    workingDirectory.invalidateDirectory();
    return resolved.filter(arguments.root()::isFifo).isPresent();
  }

  /** A ring can access files unobserved. The programs of CMake work the same without one. */
  private boolean isOptionalRingSetup(SeccompListener listener) throws IOException {
    return listener.getNumber() == ObservedCall.IO_URING_SETUP.getNumber()
        && listener.hasNativeArchitecture()
        && arguments != null
        && arguments.readProcessLink("exe").filter(CMAKE_PROGRAM.asMatchPredicate()).isPresent();
  }

  /** Appends the accesses that the task makes for the first time. */
  private void inspectCall(SeccompListener listener) throws IOException {
    if (arguments == null) {
      arguments =
          new CallArguments(
              listener,
              new ProcessMemory(),
              new RootDirectory(listener.getThreadId()),
              workingDirectory);
    }
    Optional<ObservedCall> knownCall = ObservedCall.findCall(listener.getNumber());
    if (knownCall.isEmpty() || !listener.hasNativeArchitecture()) {
      mayHaveChangedMounts = true;
      throw new UnobservableException("it makes a 32-bit or an unknown system call");
    }
    ObservedCall call = knownCall.get();
    workingDirectory.beginCall(call, listener.getThreadId());
    switch (call) {

      // libseccomp tests for the flag with a null program.
      case SECCOMP ->
          hasRequestedListener |=
              (arguments.getInteger(1) & SECCOMP_FILTER_FLAG_NEW_LISTENER) != 0
                  && listener.getArgument(2) != 0;
      case RENAME, RENAMEAT, RENAMEAT2 -> prepareRename(call, arguments, listener.getThreadId());
      default -> {}
    }
    if (incompletenessReason.isPresent()
        && (mayHaveChangedMounts || accesses.size() >= MAX_ACCESS_COUNT)) {
      return;
    }
    mayHaveChangedMounts |= MOUNT_CALLS.contains(call);
    if (accesses.size() >= MAX_ACCESS_COUNT) {
      throw new UnobservableException("it makes over " + MAX_ACCESS_COUNT + " distinct accesses");
    }
    for (FileAccess decoded : CallDecoder.decodeCall(call, arguments, filler)) {
      FileAccess access = existenceTests.classifyAccess(decoded, listener.getThreadId());
      if (accesses.putIfAbsent(access, FileAccess.Lookup.SKIPPED) == null) {
        sourceGuard.recordAccess(access.path());
        purity.inspectAccess(access, arguments.root());
        mayHaveCreatedLink |=
            access.operation() == Operation.CREATE_LINK || access.operation() == Operation.MOVE;
        if (needsLookup(access)) {
          accesses.put(
              access,
              new FileAccess.Lookup(
                  arguments.root().findVersion(access.path(), access.followsLink()),
                  Instant.now()));
        }
      }
    }
  }

  private void prepareRename(ObservedCall call, CallArguments callArguments, int threadId) {
    try {
      for (FileAccess access : CallDecoder.decodeCall(call, callArguments, filler)) {
        if (access.operation() == Operation.READ_TREE && !copyUp.hasDamagedDirectory()) {
          copyUp.prepareRename(access.path(), callArguments.root(), threadId);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot prepare a rename of a task: {}", e.getMessage());
    }
  }

  /** Only a host file can change between a read and the end of the task. */
  private boolean needsLookup(FileAccess access) {
    return mayHaveCreatedLink
        || (access.operation() != Operation.READ && access.operation() != Operation.INSPECT)
        || !rootPaths.containsPath(access.path());
  }
}
