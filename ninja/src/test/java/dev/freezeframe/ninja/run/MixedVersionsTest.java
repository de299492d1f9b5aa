package dev.freezeframe.ninja.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Observation;
import java.util.List;
import org.junit.jupiter.api.Test;

class MixedVersionsTest {
  /** An ambiguous program needs a survey, and counts as mixed if no leader answers. */
  @Test
  void linkToAnEntryOfTheSameNameIsNoSecondProgram() {
    List<Observation> observations =
        List.of(
            createObservation("/usr/lib64/ld.so", Observation.Type.SYMLINK, "../lib/ld.so"),
            createObservation("/usr/lib/ld.so", Observation.Type.EXECUTABLE, "first"),
            createObservation("/usr/bin/awk", Observation.Type.SYMLINK, "/etc/alternatives/awk"),
            createObservation("/etc/alternatives/awk", Observation.Type.SYMLINK, "/usr/bin/mawk"),
            createObservation("/usr/bin/cc", Observation.Type.SYMLINK, "/etc/alternatives/cc"),
            createObservation("/etc/alternatives/cc", Observation.Type.SYMLINK, "/usr/bin/gcc"),
            createObservation("/opt/bin/cc", Observation.Type.EXECUTABLE, "second"));

    assertThat(MixedVersions.groupAmbiguousPrograms(observations)).containsOnlyKeys("cc");
  }

  private static Observation createObservation(String path, Observation.Type type, String detail) {
    return Observation.newBuilder()
        .setPath(path)
        .setType(type)
        .setDetail(ByteString.copyFromUtf8(detail))
        .build();
  }
}
