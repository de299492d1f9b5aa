package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Path;

/** The blob store's file operations as Linux system calls. */
final class LinuxFileAdvisor implements FileAdvisor {
  @Override
  public void applyAdvice(Path file, long lengthBytes, FileAdvisor.Advice advice)
      throws IOException {
    try (Descriptor descriptor = Descriptor.openFile(file, Descriptor.Access.READ)) {
      switch (advice) {
        case WRITE_BACK -> descriptor.startWriteback(lengthBytes);
        case WRITE_BACK_AND_DROP -> descriptor.dropCachedPages(lengthBytes);
      }
    }
  }

  @Override
  public void checkWriteback(Path file) throws IOException {
    try (Descriptor descriptor = Descriptor.openFile(file, Descriptor.Access.READ)) {
      try {
        descriptor.awaitWriteback();
      } catch (ErrnoException e) {
        if (!e.isRefusal()) {
          throw new SyncFailedException("a write-back of " + file + " failed: " + e.getMessage());
        }
      }
    }
  }

  @Override
  public boolean tryPreallocate(Path file, long sizeBytes) throws IOException {
    try (Descriptor descriptor = Descriptor.openFile(file, Descriptor.Access.WRITE)) {
      return descriptor.tryPreallocate(sizeBytes);
    }
  }

  @Override
  public boolean tryDeallocate(Path file, long offsetBytes, long lengthBytes) {
    try (Descriptor descriptor = Descriptor.openFile(file, Descriptor.Access.WRITE)) {
      return descriptor.tryDeallocate(offsetBytes, lengthBytes);
    } catch (IOException _) {
      return false;
    }
  }
}
