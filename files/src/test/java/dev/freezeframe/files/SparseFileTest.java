package dev.freezeframe.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SparseFileTest {
  private static final int BLOCK_BYTES = 64 << 10;

  @TempDir Path directory;

  @Test
  void chunksOfAnySizeAndOrderGiveTheSameContentAndHoles() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      byte[] content = new byte[random.nextInt(12 * BLOCK_BYTES)];
      BitSet expectedHoles = new BitSet();
      expectedHoles.set(0, content.length / BLOCK_BYTES);
      for (int count = random.nextInt(6); count > 0; count--) {
        int index = random.nextInt(content.length);
        content[index] = 1;
        expectedHoles.clear(index / BLOCK_BYTES);
      }
      List<ByteBuffer> chunks = new ArrayList<>();
      for (int offset = 0; offset < content.length; offset = chunks.getLast().limit()) {
        int length = Math.min(content.length - offset, 1 + random.nextInt(3 * BLOCK_BYTES));
        chunks.add(ByteBuffer.wrap(content, offset, length));
      }
      Collections.shuffle(chunks, random);
      Path path = directory.resolve("file-" + round);
      BitSet holes = new BitSet();

      try (var file =
          new SparseFile(
              FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE))) {
        for (ByteBuffer chunk : chunks) {
          file.writeChunk(chunk.position(), chunk);
        }
        file.visitHoles(
            (offset, length) ->
                holes.set((int) offset / BLOCK_BYTES, (int) (offset + length) / BLOCK_BYTES));
      }

      assertThat(Files.readAllBytes(path)).as("round %d", round).isEqualTo(content);
      assertThat(holes).as("round %d", round).isEqualTo(expectedHoles);
    }
  }
}
