package dev.freezeframe.worker.observation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RootPathsTest {
  @ParameterizedTest
  @CsvSource({
    "/p/build/a.h, true",
    "/p/build/.././source//d/a.h, true",
    "/p/build/.., false",
    "/p/build/../a.h, false",
    "/p/build2/a.h, false",
    "/p/host/../build/a.h, false",
    "/p/build/link, false",
    "/p/build/link/a.h, false",
    "/p/build/link/../a.h, false",
    "/a.h, false"
  })
  void containsOnlyPathsThatCannotLeadToTheHost(String path, boolean expected) {
    var paths = new RootPaths(List.of("/p/source", "/p/build"), List.of(Set.of(), Set.of("link")));

    assertThat(paths.containsPath(path)).isEqualTo(expected);
  }
}
