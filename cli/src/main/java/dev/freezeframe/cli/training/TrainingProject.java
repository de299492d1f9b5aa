package dev.freezeframe.cli.training;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;

/** A Ninja project with the shape of a C library: sources, objects, an archive and programs. */
final class TrainingProject {
  private static final int SOURCE_COUNT = 1_000;
  private static final int SOURCES_PER_DIRECTORY = 10;
  private static final int MAX_SOURCE_BYTES = 8 << 10;
  private static final int LARGE_FILE_COUNT = 4;
  private static final int LARGE_FILE_BYTES = 2 << 20;

  /** Fills the workers' queues, and makes the archive a wide edge. */
  private static final int OBJECT_COUNT = 130;

  private static final int PROGRAM_COUNT = 10;

  private static final String RULES =
      """
      rule compile
        command = cat $in >$out && echo "$out: $in ../large-0" >$out.d
        depfile = $out.d
        deps = gcc
      rule archive
        command = cat $in >$out && echo archived
      rule link
        command = cat $in >$out
      rule copy
        command = : $flags && cp $in $out
      build build.ninja: copy ../build.ninja
      build modules.dd: copy ../modules.dd
        flags = -I../module-0
      build module: copy ../modules.dd | library || modules.dd
        dyndep = modules.dd
      build modules: phony module
      """;

  private TrainingProject() {}

  /** Writes files of random content below {@code root}. */
  static void writeSources(Path root) throws IOException {
    Random random = new Random(1);
    for (int index = 0; index < SOURCE_COUNT; index++) {
      writeFile(root.resolve(getStem(index) + ".c"), random.nextInt(MAX_SOURCE_BYTES), random);
    }
    for (int index = 0; index < LARGE_FILE_COUNT; index++) {
      writeFile(root.resolve("large-" + index), LARGE_FILE_BYTES, random);
    }
  }

  /** Writes the manifest to the subdirectory {@code build} of {@code root}. */
  static void writeManifest(Path root) throws IOException {
    StringBuilder manifest = new StringBuilder(RULES);
    StringBuilder archiveEdge = new StringBuilder("build library: archive");
    for (int index = 0; index < OBJECT_COUNT; index++) {
      String stem = getStem(index);
      manifest.append("build %1$s.o: compile ../%1$s.c%n".formatted(stem));
      if (index < PROGRAM_COUNT) {
        manifest.append("build program-%d: link %s.o | library%n".formatted(index, stem));
      }
      archiveEdge.append(' ').append(stem).append(".o");
    }
    manifest.append(archiveEdge).append('\n');
    Path buildDirectory = Files.createDirectories(root.resolve("build"));
    Files.writeString(
        root.resolve("modules.dd"), "ninja_dyndep_version = 1\nbuild module: dyndep\n");
    Files.writeString(root.resolve("build.ninja"), manifest);
    Files.writeString(buildDirectory.resolve("build.ninja"), manifest);
    Files.writeString(
        buildDirectory.resolve("CMakeCache.txt"),
        "CMAKE_HOME_DIRECTORY:INTERNAL=" + root.toRealPath());
  }

  /** Returns a source that the archive and all programs depend on. */
  static Path getFirstSource(Path root) {
    return root.resolve(getStem(0) + ".c");
  }

  private static String getStem(int index) {
    return "module-%d/file-%d".formatted(index / SOURCES_PER_DIRECTORY, index);
  }

  private static void writeFile(Path file, int byteCount, Random random) throws IOException {
    byte[] content = new byte[byteCount];
    random.nextBytes(content);
    Files.createDirectories(file.getParent());
    Files.write(file, content);
  }
}
