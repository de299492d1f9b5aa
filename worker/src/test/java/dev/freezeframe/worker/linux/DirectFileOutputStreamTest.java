package dev.freezeframe.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectFileOutputStreamTest {
  @TempDir Path directory;

  /** There are more sizes than buffers, so a buffer that is not released fails the test too. */
  @Test
  void writesFilesOfAlignedAndUnalignedSizes() throws IOException {
    for (int sizeBytes : List.of(0, 1, 4096, 2 << 20, (4 << 20) + 4096, 5_000_001)) {
      Path file = Files.createFile(directory.resolve("file-" + sizeBytes));
      byte[] expected = new byte[sizeBytes];
      new Random(1).nextBytes(expected);
      Optional<OutputStream> direct = DirectFileOutputStream.tryOpen(file);
      assumeTrue(direct.isPresent() || sizeBytes > 0, "the file system lacks direct I/O");

      try (OutputStream output = direct.orElseThrow()) {
        output.write(expected, 0, sizeBytes / 3);
        output.write(expected, sizeBytes / 3, sizeBytes - sizeBytes / 3);
      }

      assertThat(file).hasBinaryContent(expected);
    }
  }
}
