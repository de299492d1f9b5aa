package dev.freezeframe.worker.observation;

import static dev.freezeframe.worker.observation.CallArguments.AT_FDCWD;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.observation.FileAccess.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Translates one system call into file accesses. */
final class CallDecoder {
  private static final int O_ACCMODE = 0x3;
  private static final int O_WRONLY = 0x1;
  private static final int O_CREAT = 0x40;
  private static final int O_EXCL = 0x80;
  private static final int O_TRUNC = 0x200;
  private static final int O_NOFOLLOW = SeccompFilter.selectNumber(0x20000, 0x8000);
  private static final int O_PATH = 0x200000;
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int AT_REMOVEDIR = 0x200;
  private static final int AT_SYMLINK_FOLLOW = 0x400;
  private static final int RENAME_NOREPLACE = 1;
  private static final int RENAME_EXCHANGE = 2;
  private static final int RESOLVE_IN_ROOT = 0x10;

  /** The kernel's limit for scripts that interpret scripts, plus the ELF interpreter. */
  private static final int MAX_INTERPRETER_COUNT = 7;

  private final CallArguments arguments;
  private final Optional<AccessFiller> filler;
  private final List<FileAccess> accesses = new ArrayList<>(2);

  private CallDecoder(CallArguments arguments, Optional<AccessFiller> filler) {
    this.filler = filler;
    this.arguments = arguments;
  }

  /** Returns the accesses of the call, once {@code filler} has given their files their content. */
  static List<FileAccess> decodeCall(
      ObservedCall call, CallArguments arguments, Optional<AccessFiller> filler)
      throws IOException {
    var decoder = new CallDecoder(arguments, filler);
    decoder.addAccesses(call);
    if (filler.isPresent()) {
      filler.get().fillFiles(call, decoder.accesses, arguments.root());
    }
    return decoder.accesses;
  }

  private void addAccesses(ObservedCall call) throws IOException {
    switch (call) {
      case ACCESS, CHDIR, GETXATTR, LISTXATTR, STAT, STATFS ->
          addInspection(arguments.readPath(0), 0);
      case LGETXATTR, LLISTXATTR, LSTAT, READLINK ->
          addInspection(arguments.readPath(0), AT_SYMLINK_NOFOLLOW);
      case INOTIFY_ADD_WATCH -> addInspection(arguments.readPath(1), 0);
      case FACCESSAT -> addInspection(arguments.readPathAt(0), 0);
      case READLINKAT -> addInspection(arguments.readPathAt(0), AT_SYMLINK_NOFOLLOW);
      case GETXATTRAT, LISTXATTRAT, STATX ->
          addInspection(arguments.readPathAt(0), arguments.getInteger(2));
      case FACCESSAT2, NEWFSTATAT ->
          addInspection(arguments.readPathAt(0), arguments.getInteger(3));
      case FILE_GETATTR -> addInspection(arguments.readPathAt(0), arguments.getInteger(4));
      case CHMOD, CHOWN, REMOVEXATTR, SETXATTR, TRUNCATE, UTIME, UTIMES ->
          addModification(arguments.readPath(0), 0);
      case LCHOWN, LREMOVEXATTR, LSETXATTR ->
          addModification(arguments.readPath(0), AT_SYMLINK_NOFOLLOW);
      case FCHMODAT, FUTIMESAT -> addModification(arguments.readPathAt(0), 0);
      case REMOVEXATTRAT, SETXATTRAT ->
          addModification(arguments.readPathAt(0), arguments.getInteger(2));
      case FCHMODAT2, UTIMENSAT ->
          addModification(arguments.readPathAt(0), arguments.getInteger(3));
      case FCHOWNAT, FILE_SETATTR ->
          addModification(arguments.readPathAt(0), arguments.getInteger(4));
      case OPEN -> addOpen(arguments.readPath(0), arguments.getInteger(1));
      case OPENAT -> addOpen(arguments.readPathAt(0), arguments.getInteger(2));
      case OPENAT2 -> addOpen(arguments.readPathAt(0), readOpenFlags());
      case CREAT -> addOpen(arguments.readPath(0), O_WRONLY | O_CREAT | O_TRUNC);
      case MKNOD -> addOpen(arguments.readPath(0), O_CREAT | O_EXCL);
      case MKNODAT -> addOpen(arguments.readPathAt(0), O_CREAT | O_EXCL);
      case EXECVE -> addExecution(arguments.readPath(0));
      case EXECVEAT ->
          addExecution(
              arguments.readString(1).isEmpty()
                  ? arguments.findDescriptorPath(arguments.getInteger(0))
                  : arguments.readPathAt(0));
      case GETDENTS, GETDENTS64 ->
          addAccess(Operation.LIST, arguments.findDescriptorPath(arguments.getInteger(0)), false);
      case UNLINK -> addDeletion(arguments.readPath(0), 0);
      case RMDIR -> addDeletion(arguments.readPath(0), AT_REMOVEDIR);
      case UNLINKAT -> addDeletion(arguments.readPathAt(0), arguments.getInteger(2));
      case MKDIR -> addCreation(Operation.CREATE_DIRECTORY, arguments.readPath(0), "");
      case MKDIRAT -> addCreation(Operation.CREATE_DIRECTORY, arguments.readPathAt(0), "");
      case SYMLINK ->
          addCreation(Operation.CREATE_LINK, arguments.readPath(1), arguments.readString(0));
      case SYMLINKAT ->
          addCreation(Operation.CREATE_LINK, arguments.readPathAt(1), arguments.readString(0));
      case RENAME -> addRename(arguments.readPath(0), arguments.readPath(1), 0);
      case RENAMEAT -> addRename(arguments.readPathAt(0), arguments.readPathAt(2), 0);
      case RENAMEAT2 ->
          addRename(arguments.readPathAt(0), arguments.readPathAt(2), arguments.getInteger(4));
      case LINK -> addHardLink(arguments.readPath(0), arguments.readPath(1), 0);
      case LINKAT ->
          addHardLink(arguments.readPathAt(0), arguments.readPathAt(2), arguments.getInteger(4));
      case CONNECT -> LocalServers.checkConnection(arguments);
      case EXIT_GROUP, FALLOCATE, FCHDIR, PTRACE, SECCOMP -> {}
      case CHROOT,
          FSMOUNT,
          IO_URING_SETUP,
          MOUNT,
          MOVE_MOUNT,
          OPEN_BY_HANDLE_AT,
          OPEN_TREE,
          OPEN_TREE_ATTR,
          PIVOT_ROOT,
          SETNS,
          UMOUNT2,
          USELIB ->
          throw new UnobservableException("it calls " + call.name().toLowerCase(Locale.ROOT));
    }
  }

  private void addModification(Optional<String> path, int flags) {
    addAccess(Operation.MODIFY, path, (flags & AT_SYMLINK_NOFOLLOW) == 0);
  }

  private void addInspection(Optional<String> path, int flags) {
    addAccess(Operation.INSPECT, path, (flags & AT_SYMLINK_NOFOLLOW) == 0);
  }

  private void addOpen(Optional<String> path, int flags) {
    boolean creates = (flags & (O_CREAT | O_PATH)) == O_CREAT;
    boolean isExclusive = creates && (flags & O_EXCL) != 0;
    boolean followsLink = (flags & O_NOFOLLOW) == 0 && !isExclusive;
    if (creates && !isExclusive && (flags & O_TRUNC) != 0) {
      addAccess(Operation.OVERWRITE, path, followsLink);
      return;
    }
    boolean isWriteOnly = (flags & (O_ACCMODE | O_PATH)) == O_WRONLY;
    if (!isWriteOnly && !isExclusive) {
      addAccess((flags & O_PATH) == 0 ? Operation.READ : Operation.INSPECT, path, followsLink);
    }
    if (isWriteOnly || creates) {
      addAccess(Operation.MODIFY, path, followsLink);
      if (isExclusive || (flags & O_TRUNC) != 0) {
        addAccess(Operation.START_EMPTY, path, followsLink);
      }
    }
  }

  /** Reads a {@code struct open_how}: the flags, the mode and the options of the lookup. */
  private int readOpenFlags() throws IOException {
    ByteBuffer options = arguments.readBytes(2, 3 * Long.BYTES);
    if ((options.getLong(2 * Long.BYTES) & RESOLVE_IN_ROOT) != 0) {
      throw new UnobservableException("it calls openat2 with RESOLVE_IN_ROOT");
    }
    return (int) options.getLong(0);
  }

  /** Reads the program at once, because the task may have created it and may delete it. */
  private void addExecution(Optional<String> program) throws IOException {
    Optional<String> next = program;
    for (int count = 0; next.isPresent() && count <= MAX_INTERPRETER_COUNT; count++) {
      next = arguments.replaceProcessLink(next.get(), /* includesLastName= */ true);
      addAccess(Operation.EXECUTE, next, true);
      if (next.isPresent() && filler.isPresent()) {
        filler.get().fillFile(accesses.getLast(), arguments.root());
      }
      next = next.isEmpty() ? next : findInterpreter(next.get());
    }
  }

  private Optional<String> findInterpreter(String program) throws IOException {
    if (program.endsWith(" (deleted)")) {
      throw new UnobservableException("it executes " + program + ", which has no path");
    }
    Optional<Descriptor> opened = arguments.root().openFile(program);
    if (opened.isEmpty()) {
      return Optional.empty();
    }
    try (Descriptor file = opened.get()) {
      String interpreter = Interpreters.findInterpreter(file).orElse("");
      return arguments.resolvePath(AT_FDCWD, CallArguments.checkEncoding(interpreter));
    }
  }

  private void addDeletion(Optional<String> path, int flags) {
    if ((flags & AT_REMOVEDIR) != 0) {
      addAccess(Operation.LIST, path, false);
    }
    addAccess(Operation.DELETE, path, false);
  }

  private void addCreation(Operation operation, Optional<String> path, String operand) {
    path.map(CallDecoder::removeTrailingSeparators)
        .ifPresent(name -> accesses.add(new FileAccess(operation, name, false, operand)));
  }

  private void addRename(Optional<String> source, Optional<String> destination, int flags) {
    if ((flags & RENAME_NOREPLACE) != 0) {
      addInspection(destination, AT_SYMLINK_NOFOLLOW);
    }
    addMove(source, destination);
    if ((flags & RENAME_EXCHANGE) != 0) {
      addMove(/* source= */ destination, /* destination= */ source);
    }
  }

  private void addHardLink(Optional<String> source, Optional<String> destination, int flags) {
    if (source.isEmpty() || (flags & AT_SYMLINK_FOLLOW) != 0) {
      addAccess(Operation.READ, source, true);
      addOpen(destination, O_CREAT | O_EXCL);
    } else {
      addRename(source, destination, RENAME_NOREPLACE);
    }
  }

  private void addMove(Optional<String> source, Optional<String> destination) {
    if (source.isPresent() && destination.isPresent()) {
      String sourcePath = removeTrailingSeparators(source.get());
      accesses.add(new FileAccess(Operation.READ_TREE, sourcePath, false));
      accesses.add(
          new FileAccess(
              Operation.MOVE, removeTrailingSeparators(destination.get()), false, sourcePath));
    }
  }

  /** A trailing separator makes every call follow a link. */
  private void addAccess(Operation operation, Optional<String> path, boolean followsLink) {
    if (path.isPresent()) {
      String trimmed = removeTrailingSeparators(path.get());
      accesses.add(
          new FileAccess(
              operation, trimmed, followsLink || trimmed.length() < path.get().length()));
    }
  }

  /** Also removes "/.", so that the lookup of "file/." finds the file that makes it fail. */
  private static String removeTrailingSeparators(String path) {
    int length = path.length();
    while (length > 1 && (path.charAt(length - 1) == '/' || path.startsWith("/.", length - 2))) {
      length--;
    }
    return path.substring(0, length);
  }
}
