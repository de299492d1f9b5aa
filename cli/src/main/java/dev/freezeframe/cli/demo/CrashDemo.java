package dev.freezeframe.cli.demo;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The part of the demo that catches the crash of examples/crash and examines it in gdb. */
final class CrashDemo {
  /** The ID of the second run on a new cluster. */
  private static final String RUN = "r-2";

  private static final String SOURCE = "palette.c";

  /** The jump repeats the failed lookup, so that it can be stepped. */
  private static final List<String> GDB_COMMANDS =
      List.of(
          "print color",
          "print names[index]",
          "tbreak find_color",
          "jump -1",
          "next",
          "print *color",
          "finish");

  private CrashDemo() {}

  static void showCrash(Transcript transcript) throws IOException, InterruptedException {
    if (!DemoProject.isInstalled("gdb")) {
      transcript.beginStep("Catch a crash", "This step needs gdb on PATH, and is left out.");
      return;
    }
    // A restart refuses a source from the cluster's directory.
    Path directory = Files.createTempDirectory("freezeframe-crash-");
    try {
      catchAndFixCrash(transcript, directory);
    } finally {
      LocalFiles.deleteRecursively(directory);
    }
  }

  private static void catchAndFixCrash(Transcript transcript, Path directory)
      throws IOException, InterruptedException {
    DemoProject.extractFiles("crash", List.of("workflow.yaml", SOURCE), directory);
    transcript.beginStep(
        "Catch a crash", "The run freezes with the process alive at the faulting instruction.");
    transcript.runCommand("submit", directory.resolve("workflow.yaml").toString(), "--paused");
    transcript.runCommand("break", RUN, "test", "--at", "signal");
    transcript.runCommand("resume", RUN);
    transcript.runCommand("wait", RUN, "--for", "frozen", "--timeout", DemoCommand.WAIT_TIMEOUT);

    transcript.beginStep("Step it in gdb", "The lookup of \"blue\" returns a null pointer.");
    List<String> arguments =
        new ArrayList<>(List.of("gdb", RUN, "test", "--no-terminal", "--", "-batch"));
    GDB_COMMANDS.forEach(command -> arguments.addAll(List.of("-ex", command)));
    // A machine without namespaces may forbid gdb to attach.
    transcript.tryRunCommand(arguments.toArray(String[]::new));

    transcript.beginStep("Fix the source and resume", "The table gets the missing color.");
    Path source = directory.resolve(SOURCE);
    Files.writeString(
        source, Files.readString(source).replace("{NULL, 0}", "{\"blue\", 0x0000ff}, {NULL, 0}"));
    transcript.runCommand("restart", RUN, "compile", "--source", SOURCE + "=" + source);
    transcript.runCommand("resume", RUN);
    transcript.runCommand("wait", RUN, "--timeout", DemoCommand.WAIT_TIMEOUT);
    transcript.runCommand("logs", RUN, "test");
  }
}
