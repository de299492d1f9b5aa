package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.files.FileTrees;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Creates handles that refer to one list of workers. */
final class InputHandles {
  private final Map<String, WorkerState> workers;
  private final Map<WorkerAddress, Integer> workerIndexes = new LinkedHashMap<>();

  InputHandles(Map<String, WorkerState> workers) {
    this.workers = workers;
  }

  InputHandle.Builder createHandle(FileEntry entry, SavedBundle saved) {
    InputHandle.Builder handle = InputHandle.newBuilder().setEntry(entry);
    for (WorkerAddress holder : Holders.resolveAddresses(saved.getHoldersList(), workers)) {
      handle.addHolders(workerIndexes.computeIfAbsent(holder, _ -> workerIndexes.size()));
    }
    return handle;
  }

  /** The producer of {@code input} must have succeeded and written it. */
  InputHandle createArtifactHandle(RunView run, ArtifactInput input) {
    return findArtifactHandle(run, input)
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "task " + input.getProducer() + " has no output " + input.getPath()));
  }

  /** Returns nothing if the producer is a Ninja edge that has not written this output. */
  Optional<InputHandle> findArtifactHandle(RunView run, ArtifactInput input) {
    SavedBundle saved = run.tasks().get(input.getProducer()).getCurrent().getResult().getSaved();
    for (FileEntry output : saved.getBundle().getEntriesList()) {
      if (FileTrees.isWithin(input.getPath(), output.getPath())) {
        InputHandle.Builder handle = createHandle(output, saved);
        if (!output.getPath().equals(input.getPath())) {
          handle.setInnerPath(input.getPath());
        }
        return Optional.of(handle.build());
      }
    }
    return Optional.empty();
  }

  InputHandle.Builder createOverrideHandle(FileEntry override, RunHeader header) {
    return createHandle(
        override,
        header.getSourceBundlesList().reversed().stream()
            .filter(saved -> saved.getBundle().getEntriesList().contains(override))
            .findFirst()
            .orElseThrow());
  }

  Set<WorkerAddress> listWorkers() {
    return workerIndexes.keySet();
  }
}
