package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.LocalOutputs;
import dev.freezeframe.protocol.SavedBundle;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Finds the outputs that inputs refer to, and reads each producer's list once. Not thread-safe. */
public final class ArtifactIndex {
  private final RunView run;
  private final Map<Integer, SavedBundle> localBundles = new HashMap<>();
  private final Map<Integer, Map<String, FileEntry>> outputsByProducer = new HashMap<>();

  public ArtifactIndex(RunView run) {
    this.run = run;
  }

  /** Also finds the uncommitted inputs of the current attempt of {@code consumer}. */
  ArtifactIndex(RunView run, int consumer) {
    this(run);
    for (LocalOutputs input : run.tasks().get(consumer).getCurrent().getUncommittedInputsList()) {
      int producer = input.getAttempt().getTask();
      localBundles.put(
          producer,
          SavedBundle.newBuilder()
              .setBundle(Bundle.newBuilder().addAllEntries(input.getEntriesList()))
              .addHolders(run.tasks().get(producer).getCurrent().getWorker())
              .build());
    }
  }

  /** Returns nothing if the producer has not succeeded, or is an edge that has not written it. */
  public Optional<SavedEntry> findArtifact(ArtifactInput input) {
    SavedBundle saved =
        localBundles.getOrDefault(
            input.getProducer(),
            run.tasks().get(input.getProducer()).getCurrent().getResult().getSaved());
    Map<String, FileEntry> outputs =
        outputsByProducer.computeIfAbsent(input.getProducer(), _ -> indexOutputs(saved));
    String path = input.getPath();
    for (int length = path.length(); length > 0; length = path.lastIndexOf('/', length - 1)) {
      FileEntry output = outputs.get(path.substring(0, length));
      if (output != null) {
        return Optional.of(new SavedEntry(path, output, saved));
      }
    }
    return Optional.empty();
  }

  private static Map<String, FileEntry> indexOutputs(SavedBundle saved) {
    Map<String, FileEntry> outputs = HashMap.newHashMap(saved.getBundle().getEntriesCount());
    saved
        .getBundle()
        .getEntriesList()
        .forEach(entry -> outputs.putIfAbsent(entry.getPath(), entry));
    return outputs;
  }
}
