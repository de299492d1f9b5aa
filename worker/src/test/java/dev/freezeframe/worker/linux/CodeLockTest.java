package dev.freezeframe.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class CodeLockTest {
  @Test
  void locksEveryPageOfTheVirtualMachineAndOfAJar() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "needs root");

    CodeLock.lockCode(List.of(Message.class));

    List<String> mappings =
        Pattern.compile("(?m)(?=^\\p{XDigit}+-\\p{XDigit}+ )")
            .splitAsStream(Files.readString(Path.of("/proc/self/smaps")))
            .toList();
    for (String pattern : List.of(".* r-xp .*/libjvm\\.so", ".*/protobuf-java-[^/]*\\.jar")) {
      assertThat(mappings)
          .filteredOn(mapping -> mapping.lines().findFirst().orElseThrow().matches(pattern))
          .singleElement()
          .asString()
          .containsPattern("(?s)\\nSize: +(\\d+) kB.*\\nRss: +\\1 kB")
          .containsPattern("VmFlags:.* lo ");
    }
  }
}
