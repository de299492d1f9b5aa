package dev.freezeframe.worker.execution;

import dev.freezeframe.action.ObservationTables;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.artifact.transfer.ReplicaSelector;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EarlierOutputs;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.channel.AttemptEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Stores the outputs, observations and logs of one terminated attempt. */
final class ResultSaver {
  /** A result must fit in one Raft entry, which travels in a frame of 64 MiB. */
  private static final int MAX_OUTPUT_LIST_MIB = 32;

  /** Every replica holds a result in memory, so larger variables are saved as a blob. */
  private static final int MAX_INLINE_VARIABLE_BYTES = 16 << 10;

  private final AttemptId attempt;
  private final BundleSaver saver;
  private final TaskLog log;
  private final AttemptEndpoint.Sealed endpoint;
  private final Optional<OutputCollector> outputs;
  private Function<BundleWriter, BlobSink> outputSinkFactory = writer -> writer;
  private EarlierOutputs earlierOutputs = EarlierOutputs.getDefaultInstance();
  private final Optional<ObservationSet> observations;
  private Optional<ObservationSet> partialObservations = Optional.empty();

  /** Holds the tables of observations that are not inline. */
  private final ScannedBlobs observationBlobs = new ScannedBlobs();

  /** Adds the blobs of a successful attempt's outputs to a sink. */
  interface OutputCollector {
    /** Bounds the assignment of an early consumer, which contains the entries. */
    int MAX_REPORTED_ENTRY_COUNT = 64;

    List<FileEntry> collectOutputs(BlobSink sink) throws IOException;

    /** Returns a collector that reports large outputs, for early starts and to show a slow save. */
    default OutputCollector reportStoredOutputs(
        AttemptSpecification specification, TaskExecution.Listener listener) {
      if (specification.hasOverlay()) {
        return this;
      }
      return sink -> {
        List<FileEntry> entries = collectOutputs(sink);
        if (entries.size() <= MAX_REPORTED_ENTRY_COUNT
            && entries.stream().mapToLong(entry -> entry.getFile().getSizeBytes()).sum()
                >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES) {
          listener.onOutputsStored(entries);
        }
        return entries;
      };
    }
  }

  ResultSaver(
      AttemptId attempt,
      BundleSaver saver,
      TaskLog log,
      AttemptEndpoint.Sealed endpoint,
      Optional<OutputCollector> outputs,
      Optional<List<Observation>> observations)
      throws IOException {
    this.attempt = attempt;
    this.saver = saver;
    this.log = log;
    this.endpoint = endpoint;
    this.outputs = outputs;
    this.observations =
        observations.isEmpty()
            ? Optional.empty()
            : Optional.of(
                ObservationTables.storeObservations(observations.get(), observationBlobs));
  }

  /** Adds the known {@code reads} of a success that has no complete observations. */
  ResultSaver includePartialObservations(List<Observation> reads) throws IOException {
    if (!reads.isEmpty()) {
      partialObservations =
          Optional.of(ObservationTables.storeObservations(reads, observationBlobs));
    }
    return this;
  }

  /** Adds the large outputs to the store without a copy. */
  void linkOutputs(LinkedOutputs links) {
    outputSinkFactory = links::createSink;
  }

  /** Lets the holders of {@code earlier} store the result, if they have most of it. */
  void setEarlierOutputs(EarlierOutputs earlier) {
    earlierOutputs = earlier;
  }

  /** Retries until a success is on two machines, or a failure on at least one. */
  AttemptResult saveResult(Termination termination, BundleSaver.ReplicaHints hints)
      throws IOException, InterruptedException {
    if (outputs.isEmpty()
        && log.getSizeBytes() == 0
        && endpoint.logFiles().isEmpty()
        && findLargeVariables().isEmpty()
        && findObservationBlob().isEmpty()) {
      return createResult(termination).setEndpoint(endpoint.state()).build();
    }
    RetryBackoff backoff = new RetryBackoff(attempt, "save outputs");
    while (true) {
      try {
        return saveOnce(termination, hints, backoff);
      } catch (IOException e) {
        backoff.awaitRetry(e);
      }
    }
  }

  private AttemptResult.Builder createResult(Termination termination) {
    AttemptResult.Builder result = AttemptResult.newBuilder().setTermination(termination);
    observations.ifPresent(result::setObservations);
    partialObservations.ifPresent(result::setPartialObservations);
    return result;
  }

  private Optional<Digest> findObservationBlob() {
    return observations
        .or(() -> partialObservations)
        .filter(ObservationSet::hasBlob)
        .map(ObservationSet::getBlob);
  }

  /** Adds the files to the store, and then tries peers until one has stored them too. */
  private AttemptResult saveOnce(
      Termination termination, BundleSaver.ReplicaHints hints, RetryBackoff backoff)
      throws IOException, InterruptedException {
    AttemptResult.Builder result = createResult(termination);
    try (BundleWriter writer = saver.createWriter()) {
      Bundle bundle = addBlobs(writer, result);
      Optional<SavedBundle> shared =
          saver.trySaveOnEarlierHolders(writer, bundle, earlierOutputs, hints.outputUse());
      if (shared.isPresent()) {
        return result.setSaved(shared.get()).build();
      }
      int stallCount = 0;
      while (true) {
        try {
          return result.setSaved(saver.saveReplicated(writer, bundle, hints, stallCount)).build();
        } catch (RpcException e) {
          if (!Terminations.isSuccess(termination)) {
            return result.setSaved(writer.pinBundle(bundle)).build();
          }
          stallCount += e.getCode() == RpcErrorCode.TIMEOUT ? 1 : 0;
          backoff.awaitRetry(e);
        }
      }
    }
  }

  /** Also records the digests of the logs in {@code result}. */
  private Bundle addBlobs(BundleWriter sink, AttemptResult.Builder result) throws IOException {
    Bundle.Builder bundle = Bundle.newBuilder().setId(Identifiers.toBundleId(attempt));
    if (outputs.isPresent()) {
      bundle.addAllEntries(outputs.get().collectOutputs(outputSinkFactory.apply(sink)));
      checkOutputListSize(bundle.build());
    }
    Optional<Digest> observationBlob = findObservationBlob();
    if (observationBlob.isPresent()) {
      bundle.addBlobs(sink.addContent(observationBlobs.readContent(observationBlob.get())));
    }
    if (log.getSizeBytes() > 0) {
      result.setLog(sink.addFile(log.getFile(), log.getSizeBytes()));
      bundle.addBlobs(result.getLog());
    }
    EndpointState.Builder state = endpoint.state().toBuilder();
    for (OutboundState.Builder channel : state.getOutboundBuilderList()) {
      Path file = endpoint.logFiles().get(channel.getReceiver());
      if (file != null) {
        channel.setLog(sink.addFile(file, Files.size(file)));
        bundle.addBlobs(channel.getLog());
      }
    }
    Optional<EndpointState> variables = findLargeVariables();
    if (variables.isPresent()) {
      state.clearVariables().setVariablesBlob(sink.addContent(variables.get().toByteString()));
      bundle.addBlobs(state.getVariablesBlob());
    }
    result.setEndpoint(state);
    return bundle.build();
  }

  private Optional<EndpointState> findLargeVariables() {
    return Optional.of(
            EndpointState.newBuilder().putAllVariables(endpoint.state().getVariablesMap()).build())
        .filter(variables -> variables.getSerializedSize() > MAX_INLINE_VARIABLE_BYTES);
  }

  private static void checkOutputListSize(Bundle bundle) throws InvalidTreeException {
    if (bundle.getSerializedSize() > MAX_OUTPUT_LIST_MIB << 20) {
      throw new InvalidTreeException(
          "the list of the task's %d outputs takes %d bytes, which exceeds the limit of %d MiB"
              .formatted(
                  bundle.getEntriesCount(), bundle.getSerializedSize(), MAX_OUTPUT_LIST_MIB));
    }
  }
}
