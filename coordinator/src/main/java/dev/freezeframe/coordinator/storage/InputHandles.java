package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.reuse.SavedEntry;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Creates handles that refer to one list of workers. */
final class InputHandles {
  private final Map<WorkerId, WorkerState> workers;
  private final Map<WorkerAddress, Integer> workerIndexes = new LinkedHashMap<>();

  InputHandles(Map<WorkerId, WorkerState> workers) {
    this.workers = workers;
  }

  InputHandle.Builder createHandle(FileEntry entry, SavedBundle saved) {
    InputHandle.Builder handle = InputHandle.newBuilder().setEntry(entry);
    for (WorkerAddress holder : Holders.resolveAddresses(saved.getHoldersList(), workers)) {
      handle.addHolders(workerIndexes.computeIfAbsent(holder, _ -> workerIndexes.size()));
    }
    return handle;
  }

  InputHandle.Builder createHandle(SavedEntry input) {
    InputHandle.Builder handle = createHandle(input.entry(), input.saved());
    return input.path().equals(input.entry().getPath())
        ? handle
        : handle.setInnerPath(input.path());
  }

  Set<WorkerAddress> listWorkers() {
    return workerIndexes.keySet();
  }
}
