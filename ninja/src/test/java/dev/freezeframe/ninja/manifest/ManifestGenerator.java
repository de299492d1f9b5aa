package dev.freezeframe.ninja.manifest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes random valid manifests that exercise escapes, scopes and path spellings. */
final class ManifestGenerator {
  private static final List<String> VARIABLES = List.of("a", "b", "c-d", "description");
  private static final List<String> VALUE_PARTS =
      List.of(
          "x", " ", "é", "#", ":", "|", "=", "'", ".", "$$", "$ ", "$:", "$\n   ", "$a", "${b}",
          "$c-d");
  private static final List<String> PATH_PREFIXES = List.of("", "", "./", "x/../", ".//");
  private static final List<String> NAME_SUFFIXES =
      List.of("", ".o", "$ x", "$:", "'", "é", "$$", "/f", "=#");

  private final Random random;
  private final Path directory;
  private final List<String> paths = new ArrayList<>(List.of("source.c", "../other.c"));
  private int lastNameNumber;

  ManifestGenerator(Random random, Path directory) {
    this.random = random;
    this.directory = directory;
  }

  Path writeManifest() throws IOException {
    return writeFile("build.ninja", new ArrayList<>(List.of("phony")), 0);
  }

  private Path writeFile(String name, List<String> rules, int depth) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int count = 0; count < 20 >> depth; count++) {
      text.append(
          switch (random.nextInt(depth < 2 ? 9 : 7)) {
            case 0, 1 -> createBinding();
            case 2 -> createRule(rules);
            case 3 -> choose(List.of("\n", "# comment $\n"));
            case 4, 5, 6 -> createEdge(rules);
            case 7 -> "include " + writeFile(createName(), rules, depth + 1).getFileName() + "\n";
            default ->
                "subninja "
                    + writeFile(createName(), new ArrayList<>(rules), depth + 1).getFileName()
                    + "\n";
          });
    }
    return Files.writeString(
        directory.resolve(name), text.toString().replace("\n", choose(List.of("\n", "\r\n"))));
  }

  /** Ninja 1.11 takes a second reference to one rule variable for a cycle, so there is only one. */
  private String createRule(List<String> rules) {
    rules.add(createName());
    return "rule "
        + rules.getLast()
        + "\n  command = $out $in $description "
        + createValue()
        + "\n"
        + choose(List.of("", "  description = $a-$out\n"));
  }

  private String createEdge(List<String> rules) {
    StringBuilder inputs = new StringBuilder();
    for (String separator : List.of("", " |", " ||")) {
      inputs.append(separator);
      for (int count = random.nextInt(3); count > 0; count--) {
        inputs
            .append(choose(List.of(" ", " $\n ")))
            .append(choose(PATH_PREFIXES))
            .append(choose(paths));
      }
    }
    String outputs =
        createOutput() + (random.nextBoolean() ? "" : choose(List.of(" ", " | ")) + createOutput());
    StringBuilder edge =
        new StringBuilder("build " + outputs + ": " + choose(rules) + inputs + "\n");
    for (int count = random.nextInt(3); count > 0; count--) {
      edge.append("  ").append(createBinding());
    }
    return edge.toString();
  }

  private String createOutput() {
    paths.add(createName() + choose(NAME_SUFFIXES));
    return choose(PATH_PREFIXES) + paths.getLast();
  }

  private String createBinding() {
    return choose(VARIABLES) + choose(List.of("=", " = ")) + createValue() + "\n";
  }

  private String createValue() {
    return Stream.generate(() -> choose(VALUE_PARTS))
        .limit(random.nextInt(7))
        .collect(Collectors.joining());
  }

  private String createName() {
    return "n" + ++lastNameNumber;
  }

  private String choose(List<String> alternatives) {
    return alternatives.get(random.nextInt(alternatives.size()));
  }
}
