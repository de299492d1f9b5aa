package dev.freezeframe.bazel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Compares the gateway's definitions with those in Debian's package bazel-bootstrap-source. */
class WireCompatibilityTest {
  private static final Path REFERENCE_DIRECTORY = Path.of("/usr/src/bazel-bootstrap/third_party");
  private static final List<String> REFERENCE_FILES =
      List.of(
          "remoteapis/build/bazel/remote/execution/v2/remote_execution.proto",
          "remoteapis/build/bazel/semver/semver.proto",
          "googleapis/google/bytestream/bytestream.proto",
          "googleapis/google/longrunning/operations.proto",
          "googleapis/google/rpc/error_details.proto",
          "googleapis/google/rpc/status.proto");

  private static final Pattern DECLARATION =
      Pattern.compile(
          "(?:message|service) (?<scope>\\w+) \\{"
              + "|rpc (?<method>\\w+)\\((?<input>[^)]*)\\) returns \\((?<output>[^)]*)\\)"
              + "|(?<repeated>repeated )?(?<type>[\\w.]+) (?<field>\\w+) = (?<number>\\d+)"
              + "|[{}]");

  @Test
  void everyFieldAndMethodIsInTheReference() throws IOException {
    assumeTrue(Files.isDirectory(REFERENCE_DIRECTORY), "bazel-bootstrap-source is not installed");
    Set<String> reference = new HashSet<>();
    for (String file : REFERENCE_FILES) {
      reference.addAll(listDeclarations(REFERENCE_DIRECTORY.resolve(file)));
    }
    List<String> own = new ArrayList<>();
    for (Path file : LocalFiles.listChildren(Path.of("src/main/protobuf/freezeframe/bazel"))) {
      own.addAll(listDeclarations(file));
    }

    assertThat(own).hasSizeGreaterThan(120);
    // The reference predates compression, which BazelIT uses.
    assertThat(own.stream().filter(declaration -> !reference.contains(declaration)))
        .containsExactly("CacheCapabilities: repeated int32 supported_compressors = 6");
  }

  private static List<String> listDeclarations(Path file) throws IOException {
    String text =
        Files.readString(file).replaceAll("\"[^\"\n]*\"|//.*", "").replaceAll("\\s+", " ");
    List<String> scopes = new ArrayList<>();
    List<String> declarations = new ArrayList<>();
    Matcher matcher = DECLARATION.matcher(text);
    while (matcher.find()) {
      String scope = String.join(".", scopes).replaceAll("\\.+$", "") + ": ";
      if (matcher.group("method") != null) {
        declarations.add(
            scope
                + String.join(
                    " ", matcher.group("method"), matcher.group("input"), matcher.group("output")));
      } else if (matcher.group("field") != null) {
        // Each enumeration of the protocol is called Value, and is encoded like an int32.
        String type =
            matcher.group("type").replaceAll(".*\\.Value$", "int32").replaceAll(".*\\.", "");
        declarations.add(
            "%s%s%s %s = %s"
                .formatted(
                    scope,
                    Objects.toString(matcher.group("repeated"), ""),
                    type,
                    matcher.group("field"),
                    matcher.group("number")));
      } else if (matcher.group().equals("}")) {
        scopes.removeLast();
      } else {
        scopes.add(Objects.toString(matcher.group("scope"), ""));
      }
    }
    return declarations;
  }
}
