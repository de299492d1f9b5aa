package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Translates a {@link SpawnRequest} into a call of {@code posix_spawnp}. */
final class PosixSpawn {
  private static final int SETPGROUP = 0x02;
  private static final int SETSIGDEF = 0x04;
  private static final int SETSIGMASK = 0x08;
  private static final int SETSID = 0x80;

  /** Larger than glibc's opaque attribute, file action and signal set types. */
  private static final int OPAQUE_LONG_COUNT = 64;

  static final String SEARCH_PATH =
      "/usr/bin:/bin:/usr/sbin:/sbin:" + System.getenv().getOrDefault("PATH", "/usr/local/bin");

  private static final List<String> ENVIRONMENT = List.of("PATH=" + SEARCH_PATH);

  private PosixSpawn() {}

  /** Starts the process as a child of the calling thread and returns its PID. */
  static int spawnProcess(SpawnRequest request) throws IOException {
    List<Descriptor> duplicates = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      long actions = arena.allocate(JAVA_LONG, OPAQUE_LONG_COUNT).address();
      callChecked("posix_spawn_file_actions_init", actions);
      try {
        addDescriptorActions(actions, request.descriptors(), duplicates);
        String program = request.arguments().getFirst();
        MemorySegment pid = arena.allocate(JAVA_INT);
        int errno =
            (int)
                Libc.callFunction(
                    Libc.findFunction("posix_spawnp"),
                    pid.address(),
                    arena.allocateFrom(program).address(),
                    actions,
                    createAttributes(arena, request.newSession()),
                    createStringArray(arena, request.arguments()),
                    createStringArray(arena, ENVIRONMENT));
        if (errno != 0) {
          throw new ErrnoException("cannot start " + program, errno);
        }
        return pid.get(JAVA_INT, 0);
      } finally {
        duplicates.forEach(Descriptor::close);
        callChecked("posix_spawn_file_actions_destroy", actions);
      }
    }
  }

  private static void addDescriptorActions(
      long actions, List<Descriptor> descriptors, List<Descriptor> duplicates)
      throws ErrnoException {
    for (int target = 0; target < descriptors.size(); target++) {
      Descriptor source = descriptors.get(target);
      if (source.getNumber() < descriptors.size()) {
        // An earlier action could overwrite this source in the child.
        source = source.duplicate(descriptors.size());
        duplicates.add(source);
      }
      callChecked("posix_spawn_file_actions_adddup2", actions, source.getNumber(), target);
    }
    callChecked("posix_spawn_file_actions_addclosefrom_np", actions, descriptors.size());
  }

  private static long createAttributes(Arena arena, boolean newSession) throws ErrnoException {
    long attributes = arena.allocate(JAVA_LONG, OPAQUE_LONG_COUNT).address();
    MemorySegment signals = arena.allocate(JAVA_LONG, OPAQUE_LONG_COUNT);
    callChecked("posix_spawnattr_init", attributes);
    callChecked("posix_spawnattr_setsigmask", attributes, signals.address());
    callChecked("posix_spawnattr_setsigdefault", attributes, signals.fill((byte) -1).address());
    callChecked(
        "posix_spawnattr_setflags",
        attributes,
        SETSIGDEF | SETSIGMASK | (newSession ? SETSID : SETPGROUP));
    return attributes;
  }

  private static long createStringArray(Arena arena, List<String> strings) throws IOException {
    MemorySegment pointers = arena.allocate(JAVA_LONG, strings.size() + 1L);
    for (int index = 0; index < strings.size(); index++) {
      String string = strings.get(index);
      if (string.indexOf('\0') >= 0) {
        throw new IOException("a command or an environment variable contains a NUL character");
      }
      pointers.setAtIndex(JAVA_LONG, index, arena.allocateFrom(string).address());
    }
    return pointers.address();
  }

  private static void callChecked(String function, long... arguments) throws ErrnoException {
    int errno = (int) Libc.callFunction(Libc.findFunction(function), arguments);
    if (errno != 0) {
      throw new ErrnoException(function, errno);
    }
  }
}
