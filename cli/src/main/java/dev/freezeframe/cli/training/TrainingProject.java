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
    Files.writeString(
        Files.createDirectories(root.resolve("build")).resolve("build.ninja"),
        manifest.append(archiveEdge).append('\n'));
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
