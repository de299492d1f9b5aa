package dev.freezeframe.worker.freezer;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/** Keeps processes that belong to no known sandbox stopped while any sandbox is stopped. */
public final class SharedFreezer implements Closeable {
  private final Freezer sharedFreezer;
  private final Set<Freezer> stoppedMembers = new HashSet<>();

  public SharedFreezer(Freezer sharedFreezer) {
    this.sharedFreezer = sharedFreezer;
  }

  /** Returns a freezer that stops the shared processes along with those of {@code ownFreezer}. */
  public Freezer addMember(Freezer ownFreezer) {
    return new Member(ownFreezer);
  }

  @Override
  public void close() throws IOException {
    sharedFreezer.close();
  }

  private final class Member implements Freezer {
    private final Freezer ownFreezer;

    Member(Freezer ownFreezer) {
      this.ownFreezer = ownFreezer;
    }

    @Override
    public void prepareStop() throws IOException {
      ownFreezer.prepareStop();
    }

    @Override
    public void beginStop() throws IOException {
      stoppedMembers.add(this);
      ownFreezer.beginStop();
    }

    @Override
    public boolean pollStop() throws IOException {
      return ownFreezer.pollStop() && sharedFreezer.pollStop();
    }

    @Override
    public boolean preventExecution() throws IOException {
      return ownFreezer.preventExecution() && sharedFreezer.preventExecution();
    }

    /** Sandboxes that still run can add shared processes, which says nothing about this one. */
    @Override
    public boolean verifyStop() throws IOException {
      return ownFreezer.verifyStop();
    }

    @Override
    public void thaw() throws IOException {
      releaseSharedProcesses();
      ownFreezer.thaw();
    }

    @Override
    public Closeable permitTracing(int pid) throws IOException {
      return ownFreezer.permitTracing(pid);
    }

    @Override
    public void close() throws IOException {
      releaseSharedProcesses();
      ownFreezer.close();
    }

    private void releaseSharedProcesses() throws IOException {
      if (stoppedMembers.remove(this) && stoppedMembers.isEmpty()) {
        sharedFreezer.thaw();
      }
    }
  }
}
