package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ReadBuffer;
import dev.freezeframe.worker.linux.SpawnRequest;
import dev.freezeframe.worker.linux.WaitStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One execution of {@code setup.sh}, and the gate at which it leaves the command waiting. */
final class SandboxSetup implements AutoCloseable {
  /**
   * The processes that the script left, which the caller must reap.
   *
   * @param init PID 1 of the sandbox, if the script created namespaces
   * @param main the process that becomes the command's shell; present unless there is a failure
   * @param failure the script's error message, if it failed
   */
  record Result(
      Optional<ChildProcess> init, Optional<ChildProcess> main, Optional<String> failure) {
    /** Lists {@code main} first, because {@code init} cannot exit before that is reaped. */
    List<ChildProcess> listProcesses() {
      return Stream.concat(main.stream(), init.stream()).toList();
    }
  }

  private final ProcessSpawner spawner;
  private final List<Descriptor> ownedDescriptors = new ArrayList<>();
  private final Descriptor outputFile;
  private final Descriptor errorFile;
  private final Descriptor.Pipe gate;
  private final ChildProcess script;

  /** Starts the script, which gets {@code furtherDescriptors} from number 4. */
  SandboxSetup(
      ProcessSpawner spawner,
      List<String> arguments,
      Descriptor mountTable,
      List<Descriptor> furtherDescriptors)
      throws IOException {
    this.spawner = spawner;
    try {
      outputFile = Descriptor.createMemoryFile("setup-output", "");
      ownedDescriptors.add(outputFile);
      errorFile = Descriptor.createMemoryFile("setup-errors", "");
      ownedDescriptors.add(errorFile);
      gate = Descriptor.createPipe();
      Collections.addAll(ownedDescriptors, gate.readEnd(), gate.writeEnd());
      List<Descriptor> descriptors =
          new ArrayList<>(List.of(mountTable, outputFile, errorFile, gate.readEnd()));
      descriptors.addAll(furtherDescriptors);
      script =
          spawner.spawnProcess(new SpawnRequest(arguments, descriptors, /* newSession= */ false));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  ChildProcess getScript() {
    return script;
  }

  /**
   * Adopts the processes of the script, which must have exited, and gives them {@code tag}. If that
   * fails, for example for lack of descriptors, they are killed and reaped.
   */
  Result collectResult(long tag, ReadBuffer buffer) throws IOException {
    Map<String, ChildProcess> processByRole = adoptProcesses(tag, buffer);
    WaitStatus status = script.reap();
    Optional<String> failure =
        status.isSuccess()
            ? Optional.empty()
            : Optional.of(
                "Sandbox setup exited with code "
                    + status.getExitCode()
                    + ": "
                    + buffer.readText(errorFile, 0).strip());
    return new Result(
        Optional.ofNullable(processByRole.get("init")),
        Optional.ofNullable(processByRole.get("main")),
        failure);
  }

  private Map<String, ChildProcess> adoptProcesses(long tag, ReadBuffer buffer) throws IOException {
    Map<String, ChildProcess> processByRole = new LinkedHashMap<>();
    try {
      // In reverse, so that "main" is reaped before "init" after a failure.
      for (String line : buffer.readText(outputFile, 0).lines().toList().reversed()) {
        int separatorIndex = line.indexOf(' ');
        int pid = Integer.parseInt(line.substring(separatorIndex + 1));
        processByRole.put(line.substring(0, separatorIndex), spawner.adoptOrphan(pid));
        ProcessTags.writeTag(pid, tag);
      }
      return processByRole;
    } catch (IOException e) {
      script.killProcessGroup();
      script.reap();
      for (ChildProcess process : processByRole.values()) {
        process.reap();
      }
      spawner.reapProcessGroup(script.getPid());
      throw e;
    }
  }

  /** Lets the command start. */
  void openGate() throws IOException {
    gate.writeEnd().writeFully(new byte[] {'\n'});
    close();
  }

  @Override
  public void close() {
    ownedDescriptors.forEach(Descriptor::close);
  }
}
