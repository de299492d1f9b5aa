package dev.freezeframe.worker.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TextSearchTest {
  private static final TextSearch SEARCH = new TextSearch("/a/a/b");

  @Test
  void findsTheTextAtEveryOffsetAroundTheEndOfAChunk() throws IOException {
    for (int offset = (32 << 10) - 20; offset < (32 << 10) + 20; offset++) {
      String prefix = "/a".repeat(offset).substring(offset);
      assertThat(findText(prefix + "/a/a/b")).as("offset %d", offset).isTrue();
      assertThat(findText(prefix + "/a/a/c/a/b")).as("offset %d", offset).isFalse();
    }
    assertThat(findText("")).isFalse();
  }

  private static boolean findText(String content) throws IOException {
    return SEARCH.findText(new ByteArrayInputStream(content.getBytes(UTF_8)));
  }
}
