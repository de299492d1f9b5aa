package dev.freezeframe.worker.linux;

import java.lang.foreign.Arena;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Keeps files open beyond the death of this process, for as long as another one holds {@link
 * #getSocket}. The files wait in that socket's queue, so the holder has nothing to do. Thread-safe.
 */
public final class DescriptorKeeper implements AutoCloseable {
  /** The socket's default buffer holds about 270 messages. */
  private static final int MAX_APPENDED_COUNT = 64;

  private final Descriptor.Pipe sockets = DescriptorSockets.createPair();
  private final Set<Descriptor> descriptors = new HashSet<>();
  private int queuedMessageCount;
  private int appendedCount;

  public DescriptorKeeper() throws ErrnoException {}

  public Descriptor getSocket() {
    return sockets.readEnd();
  }

  /** A queue permits no removal from its middle, so this replaces the content from time to time. */
  public synchronized void addDescriptor(Descriptor descriptor) throws ErrnoException {
    descriptors.add(descriptor);
    boolean replaces = ++appendedCount > MAX_APPENDED_COUNT;
    int outdatedCount = replaces ? queuedMessageCount : 0;
    try (Arena arena = Arena.ofConfined()) {
      for (List<Integer> numbers :
          (replaces ? descriptors : Set.of(descriptor))
              .stream()
                  .map(Descriptor::getNumber)
                  .gather(Gatherers.windowFixed(DescriptorSockets.MAX_DESCRIPTORS_PER_MESSAGE))
                  .toList()) {
        SystemCall.SENDMSG.invoke(
            sockets.writeEnd().getNumber(),
            DescriptorSockets.createMessage(arena, numbers),
            DescriptorSockets.SEND_FLAGS);
        queuedMessageCount++;
      }
    }
    for (; outdatedCount > 0; outdatedCount--) {
      // A plain read closes the descriptors of the message.
      sockets.readEnd().readBytes(1);
      queuedMessageCount--;
    }
    if (replaces) {
      appendedCount = 0;
    }
  }

  /** Must precede the close of {@code descriptor}. Its file stays open until a later addition. */
  public synchronized void removeDescriptor(Descriptor descriptor) {
    descriptors.remove(descriptor);
  }

  @Override
  public synchronized void close() {
    sockets.close();
  }
}
