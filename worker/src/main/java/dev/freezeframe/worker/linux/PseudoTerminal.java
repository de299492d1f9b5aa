package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/**
 * A pseudo-terminal pair.
 *
 * @param master the end that the terminal emulator reads and writes
 * @param slave the end that programs see as their terminal
 */
public record PseudoTerminal(Descriptor master, Descriptor slave) {
  private static final long TIOCSWINSZ = 0x5414;
  private static final long TIOCSPTLCK = 0x40045431;
  private static final long TIOCGPTPEER = 0x5441;

  public static PseudoTerminal open() throws ErrnoException {
    Descriptor master = Descriptor.openFile(Path.of("/dev/ptmx"), Descriptor.Access.READ_WRITE);
    try (Arena arena = Arena.ofConfined()) {
      SystemCall.IOCTL.invoke(master.getNumber(), TIOCSPTLCK, arena.allocate(JAVA_INT).address());
      return new PseudoTerminal(
          master,
          new Descriptor(
              SystemCall.IOCTL.invoke(
                  master.getNumber(), TIOCGPTPEER, Descriptor.Access.READ_WRITE.flags)));
    } catch (ErrnoException e) {
      master.close();
      throw e;
    }
  }

  public void setSize(int rowCount, int columnCount) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment size =
          arena.allocateFrom(
              JAVA_SHORT, (short) rowCount, (short) columnCount, (short) 0, (short) 0);
      SystemCall.IOCTL.invoke(master.getNumber(), TIOCSWINSZ, size.address());
    }
  }
}
