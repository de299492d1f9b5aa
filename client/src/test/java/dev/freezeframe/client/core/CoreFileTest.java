package dev.freezeframe.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.task.Backtrace;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.text.InspectionText;
import dev.freezeframe.client.text.StatusText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreFileTest {
  @TempDir Path directory;

  @Test
  void fileOfVersion1Opens() throws IOException {
    CoreDump dump = readFile(compressText(readVersion1()));

    assertThat(dump.details().status().state()).isEqualTo(RunState.FROZEN);
    assertThat(dump.details().stacks().backtraces())
        .extracting(Backtrace::task)
        .containsExactly("blocker", "sender");
    assertThat(StatusText.formatStatus(dump.details().status()).getFirst()).contains("frozen");
    assertThat(InspectionText.formatTask(dump.cut().tasks().getFirst()).getFirst())
        .contains("sender");
    assertThat(dump.details().logTails()).containsOnlyKeys("blocker", "sender");
    assertThat(dump.cut().channels().getFirst().messages())
        .extracting(MessageInfo::payloadBase64)
        .containsExactly("cXVldWVk");
  }

  @Test
  void laterVersionAndOtherFilesAreRefused() throws IOException {
    byte[] later =
        compressText(readVersion1().replace("\"format_version\":1", "\"format_version\":2"));

    assertThatThrownBy(() -> CoreFile.readFile(directory)).hasMessageContaining("is a directory");
    assertThatThrownBy(() -> readFile(later)).hasMessageContaining("has format version 2");
    assertThatThrownBy(() -> readFile(compressText("{}"))).hasMessageContaining("not a core file");
    assertThatThrownBy(() -> readFile("tasks: {}".getBytes(UTF_8)))
        .hasMessageContaining("not a core file");
  }

  @Test
  void truncatedOrAlteredFileIsRefused() throws IOException {
    byte[] content = compressText(readVersion1());
    // The ten bytes of gzip's header have no checksum.
    for (int index = content.length - 1; index >= 10; index -= 13) {
      byte[] truncated = Arrays.copyOf(content, index);
      byte[] altered = content.clone();
      altered[index] = (byte) ~altered[index];

      assertThatThrownBy(() -> readFile(truncated), "length %d", index)
          .isInstanceOf(ClientException.class);
      assertThatThrownBy(() -> readFile(altered), "byte %d", index)
          .isInstanceOf(ClientException.class);
    }
  }

  private CoreDump readFile(byte[] content) throws IOException {
    return CoreFile.readFile(Files.write(directory.resolve("core"), content));
  }

  private static String readVersion1() throws IOException {
    try (InputStream input = CoreFileTest.class.getResourceAsStream("version-1.jsonl")) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
