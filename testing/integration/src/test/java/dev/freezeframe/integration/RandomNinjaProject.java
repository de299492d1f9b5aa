package dev.freezeframe.integration;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A generated project whose commands read sources without declaring them, and random edits of it.
 * Its outputs do not depend on the schedule or on the path of the project.
 */
final class RandomNinjaProject {
  private static final int EDGE_COUNT = 10;
  private static final List<String> DIRECTORIES = List.of("first", "second");
  private static final List<String> NAMES = List.of("a", "b", "c");

  /** How the text in {@code $t} becomes the outputs of the edge {@code $o}. */
  private static final List<String> WRITERS =
      List.of(
          "echo \"$t\" > $o",
          "echo \"$t\" | wc -l > $o",
          "echo \"$t\" > $o.side && touch $o",
          "echo \"$t\" > $o.side && ln -sf $o.side $o",
          "echo \"$t\" > $o.new && { cmp -s $o.new $o && rm $o.new || mv $o.new $o; }",
          "echo \"$t\" > $o && if echo \"$t\" | grep -q executable; then chmod +x $o; else chmod -x $o; fi",
          "rm -rf $o && mkdir $o && echo \"$t\" > $o/$(echo \"$t\" | cksum | cut -c1-2)");

  private record Edge(String name, int writerIndex, List<Integer> inputs, List<String> readers) {}

  private final NinjaProject project;
  private final Random random;
  private final List<Edge> edges = new ArrayList<>();

  RandomNinjaProject(NinjaProject project, Random random) throws IOException {
    this.project = project;
    this.random = random;
    Files.createDirectory(project.directory().resolve(".git"));
    for (int count = 0; count < 5; count++) {
      writeSource(resolveSource(chooseSourcePath()));
    }
    createLink("file-link", chooseSourcePath());
    createLink("directory-link", choose(DIRECTORIES));
    for (int index = 0; index < EDGE_COUNT; index++) {
      edges.add(createEdge(index, random.nextInt(WRITERS.size())));
    }
    writeManifest();
  }

  String chooseEdge() {
    return choose(edges).name();
  }

  /** Returns a regular file, relative to the project. */
  String chooseExistingSource() throws IOException {
    String path = chooseSourcePath();
    if (!Files.isRegularFile(resolveSource(path), NOFOLLOW_LINKS)) {
      writeSource(resolveSource(path));
    }
    return "src/" + path;
  }

  /** Returns a description of the edit. */
  String editSource() throws IOException {
    String path = chooseSourcePath();
    Path file = resolveSource(path);
    boolean isFile = Files.isRegularFile(file, NOFOLLOW_LINKS);
    switch (random.nextInt(8)) {
      case 0 -> {
        LocalFiles.deleteRecursively(file);
        return "delete " + path;
      }
      case 1 -> {
        LocalFiles.recreateDirectory(file);
        return "replace " + path + " with a directory";
      }
      case 2 -> {
        return createLink("file-link", path);
      }
      case 3 -> {
        return createLink("directory-link", choose(DIRECTORIES));
      }
      case 4 -> {
        if (isFile && file.toFile().setExecutable(!Files.isExecutable(file), false)) {
          return "change the mode of " + path;
        }
      }
      case 5 -> {
        if (isFile) {
          FileTime time = Files.getLastModifiedTime(file);
          Files.setLastModifiedTime(Files.writeString(file, createContent()), time);
          return "edit " + path + " but keep its size and time";
        }
      }
      default -> {}
    }
    writeSource(file);
    return "write " + path;
  }

  /** Changes the manifest or damages an output, and returns a description. */
  String editBuild() throws IOException {
    int index = random.nextInt(EDGE_COUNT);
    Edge edge = edges.get(index);
    Path output = project.resolveOutput(edge.name());
    if (random.nextBoolean()) {
      edges.set(index, createEdge(index, edge.writerIndex()));
      writeManifest();
      return "change the command of " + edge.name();
    }
    // Touching a stamp would not repair it. See damageUndeclaredOutput for the target of a link.
    if (random.nextBoolean()
        && Files.isRegularFile(output, NOFOLLOW_LINKS)
        && Files.size(output) > 0) {
      Files.writeString(output, "damaged");
      return "damage " + edge.name();
    }
    LocalFiles.deleteRecursively(output);
    return "delete " + edge.name();
  }

  /** Returns the name of the file, which is beside the output of its edge. */
  String damageUndeclaredOutput() throws IOException {
    String name =
        choose(
                    edges.stream()
                        .filter(edge -> WRITERS.get(edge.writerIndex()).contains(".side"))
                        .toList())
                .name()
            + ".side";
    Files.writeString(project.resolveOutput(name), "damaged");
    return name;
  }

  boolean hasUndeclaredOutputs() {
    return edges.stream().anyMatch(edge -> WRITERS.get(edge.writerIndex()).contains(".side"));
  }

  String createContent() {
    return "%06d\n".formatted(random.nextInt(1_000_000));
  }

  private Edge createEdge(int index, int writerIndex) {
    List<Integer> inputs =
        index == 0
            ? List.of()
            : random.ints(random.nextInt(3), 0, index).distinct().boxed().toList();
    List<String> readers = new ArrayList<>();
    for (int input : inputs) {
      readers.add("grep -Rs '' e%1$d e%1$d.side; test -x e%1$d && echo runs".formatted(input));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      readers.add(createSourceReader());
    }
    return new Edge("e" + index, writerIndex, inputs, readers);
  }

  private String createSourceReader() {
    String name = choose(NAMES);
    String directory = "../src/" + choose(List.of("first", "second", "directory-link"));
    return choose(
        List.of(
            "cat " + directory + "/" + name,
            "cat ../src/first/" + name + " || cat ../src/second/" + name,
            "cat ../src/file-link",
            "cat " + directory + "/*",
            "ls " + directory,
            "test -x " + directory + "/" + name + " && echo executable",
            "readlink ../src/file-link"));
  }

  private void writeManifest() throws IOException {
    StringBuilder manifest = new StringBuilder();
    for (Edge edge : edges) {
      String command =
          "o=%s; t=$(exec 2>/dev/null; echo $o; %s); %s"
              .formatted(
                  edge.name(), String.join("; ", edge.readers()), WRITERS.get(edge.writerIndex()));
      manifest.append("build " + edge.name() + ": sh" + choose(List.of("", " |", " ||")));
      edge.inputs().forEach(input -> manifest.append(" e" + input));
      manifest.append("\n  c = " + command.replace("$", "$$") + "\n");
      if (command.contains("cmp -s")) {
        manifest.append("  restat = 1\n");
      }
    }
    project.writeManifest(manifest.toString());
  }

  private String createLink(String name, String target) throws IOException {
    Files.deleteIfExists(resolveSource(name));
    Files.createSymbolicLink(resolveSource(name), Path.of(target));
    return "link " + name + " to " + target;
  }

  private void writeSource(Path file) throws IOException {
    LocalFiles.deleteRecursively(file);
    Files.writeString(file, createContent());
  }

  private Path resolveSource(String path) throws IOException {
    Path file = project.directory().resolve("src").resolve(path);
    Files.createDirectories(file.resolveSibling(""));
    return file;
  }

  private String chooseSourcePath() {
    return choose(DIRECTORIES) + "/" + choose(NAMES);
  }

  private <T> T choose(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
