package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.DirectFileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Optional;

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
  public boolean tryPreallocate(Path file, long sizeBytes) throws IOException {
    try (Descriptor descriptor = Descriptor.openFile(file, Descriptor.Access.WRITE)) {
      return descriptor.tryPreallocate(sizeBytes);
    }
  }

  @Override
  public Optional<OutputStream> tryOpenDirectOutput(Path file) {
    return DirectFileOutputStream.tryOpen(file);
  }
}
