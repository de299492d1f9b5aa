package dev.freezeframe.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.FileStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStatusReaderTest {
  @Test
  void agreesWithTheJdk(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("file"), "text");
    Path link = Files.createSymbolicLink(directory.resolve("link"), file);
    var reader = new FileStatusReader();

    for (Path path : List.of(directory, file, link, Path.of("/dev/null"))) {
      assertThat(reader.findStatus(path.toString())).contains(FileStatus.readStatus(path));
    }
    assertThat(reader.findStatus(directory + "/absent")).isEmpty();
  }
}
