package dev.freezeframe.coordinator.reuse;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.Difference;
import dev.freezeframe.action.Observations;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.coordinator.reuse.HostComparer.HostAnswer;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.SharedPinReceipt;
import dev.freezeframe.protocol.SharedPinRequest;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The second phase of many lookups, for one candidate each. Every step makes at most one call to a
 * worker, and whatever fails makes its candidates miss.
 */
final class CandidateBatch {
  /** As many as a durable result has. */
  private static final int HOLDER_COUNT = 2;

  private static final int MAX_CONCURRENT_CALLS = 32;
  private static final String LOST_COPY = "a copy is lost, corrupt or unreachable";

  @FunctionalInterface
  private interface WorkerCall<T> {
    T callWorker(WorkerAddress worker, List<Candidate> candidates) throws IOException;
  }

  private final RunFiles files;
  private final Map<WorkerId, WorkerState> workers;
  private final CachePorts ports;
  private final HostComparer hostComparer;
  private final List<Candidate> candidates;
  private final Map<Requirements, List<WorkerAddress>> hostsByRequirements = new HashMap<>();

  CandidateBatch(
      RunFiles files,
      Map<WorkerId, WorkerState> workers,
      CachePorts ports,
      List<Candidate> candidates) {
    this.files = files;
    this.workers = workers;
    this.ports = ports;
    this.hostComparer = new HostComparer(workers, ports);
    this.candidates = new ArrayList<>(candidates);
  }

  /** Records a hit or a miss in the lookup of each candidate. */
  void testCandidates() throws InterruptedException {
    candidates.forEach(this::checkAvailability);
    candidates.removeIf(Candidate::isRejected);
    compareViews();
    candidates.removeIf(Candidate::isRejected);
    compareHosts();
    candidates.removeIf(Candidate::isRejected);
    candidates.stream()
        .filter(candidate -> candidate.needsProbe)
        .forEach(candidate -> candidate.lookup.recordProbe(candidate.sourceRun));
    candidates.removeIf(candidate -> candidate.needsProbe);
    pinBundles();
  }

  private void checkAvailability(Candidate candidate) {
    Bundle bundle = candidate.result.getSaved().getBundle();
    if (candidate.result.getPurity().hasObjection()) {
      candidate.markRejected(candidate.result.getPurity().getObjection());
    } else if (!candidate.result.getPurity().getHadWatchedMounts()) {
      candidate.markRejected("it ran in the sandbox of an earlier release");
    } else if (bundle.getEntriesCount() + bundle.getBlobsCount() > 0) {
      candidate.holders =
          hostComparer.selectMachines(
              candidate.result.getSaved().getHoldersList().stream()
                  .map(holder -> workers.get(WorkerId.of(holder)))
                  .filter(Objects::nonNull),
              HOLDER_COUNT);
      if (candidate.holders.size() < HOLDER_COUNT) {
        candidate.markRejected(LOST_COPY);
      }
    }
  }

  private void compareViews() throws InterruptedException {
    Map<Digest, ByteString> tables = new HashMap<>();
    callWorkers(candidate -> candidate.holders.stream().limit(1).toList(), this::readTables)
        .values()
        .forEach(tables::putAll);
    BlobSource blobs =
        (digest, output) ->
            Optional.ofNullable(tables.get(digest))
                .orElseThrow(() -> new MissingBlobException(digest))
                .writeTo(output);
    ParallelTasks.runAll(
        candidates,
        RevalidationService.MAX_CONCURRENT_TASKS,
        candidate -> {
          try {
            compareView(candidate, blobs);
          } catch (IOException _) {
            candidate.markRejected(LOST_COPY);
          }
        });
  }

  private Map<Digest, ByteString> readTables(WorkerAddress holder, List<Candidate> held)
      throws IOException {
    return ports.readBlobs(
        holder,
        held.stream()
            .map(candidate -> candidate.result.getObservations())
            .filter(ObservationSet::hasBlob)
            .map(ObservationSet::getBlob)
            .distinct()
            .toList());
  }

  private void compareView(Candidate candidate, BlobSource blobs) throws IOException {
    List<Observation> observations =
        files.getObservationReader().loadObservations(candidate.result.getObservations(), blobs);
    var view = new InputTimeView(files.createView(candidate.lookup.getTask()));
    var outputs =
        new CachedOutputs(
            getPlan(candidate), files.getBuildDirectory(), candidate.result.getSaved().getBundle());
    Optional<Difference> difference =
        Observations.findDifference(outputs.removeReplacedFiles(observations, view), view);
    if (difference.isPresent()) {
      candidate.markRejected(difference.get(), "");
      return;
    }
    Optional<String> linked =
        files.findLinkedOutput(candidate.result, files.createView(candidate.lookup.getTask()));
    if (linked.isPresent()) {
      candidate.markRejected("it has written " + linked.get() + ", which has a new hard link");
      return;
    }
    Optional<String> directory =
        files.findDirectoryWithOtherMode(
            candidate.result, files.createView(candidate.lookup.getTask()));
    if (directory.isPresent()) {
      candidate.markRejected("the mode of " + directory.get() + " differs");
      return;
    }
    candidate.hostObservations =
        observations.stream().filter(observation -> !view.covers(observation.getPath())).toList();
    String project = candidate.result.getObservations().getRelocation().getTo();
    if (!project.isEmpty()
        && candidate.hostObservations.stream()
            .anyMatch(read -> read.getPath().startsWith(project))) {
      candidate.markRejected("it has read a host file whose path starts with " + project);
      return;
    }
    candidate.reused = candidate.result.toBuilder();
    candidate
        .reused
        .getSavedBuilder()
        .clearHolders()
        .setBundle(outputs.createBundle(candidate.lookup.getBundleId(), view.getOutputTimeNanos()));
  }

  private void compareHosts() throws InterruptedException {
    Map<WorkerAddress, HostAnswer> answers = callWorkers(this::listHosts, this::askHost);
    for (Candidate candidate : candidates) {
      List<WorkerAddress> hosts =
          listHosts(candidate).stream().filter(answers::containsKey).toList();
      if (hosts.isEmpty()) {
        candidate.markRejected("no worker that could run it has answered");
      }
      for (WorkerAddress host : hosts) {
        compareHost(candidate, host, Objects.requireNonNull(answers.get(host)));
      }
    }
  }

  private List<WorkerAddress> listHosts(Candidate candidate) {
    return hostsByRequirements.computeIfAbsent(
        getPlan(candidate).getRequirements(),
        requirements ->
            hostComparer.listHosts(
                requirements, HostComparer.getToolchain(files.getRun(), requirements)));
  }

  private HostAnswer askHost(WorkerAddress host, List<Candidate> asked) throws IOException {
    return hostComparer.askHost(
        host,
        asked.stream()
            .flatMap(candidate -> candidate.hostObservations.stream())
            .distinct()
            .toList());
  }

  private void compareHost(Candidate candidate, WorkerAddress host, HostAnswer answer) {
    if (!getPlan(candidate).containsEnvironment("PATH")
        && answer.searchPathHash() != candidate.result.getPurity().getSearchPathHash()) {
      candidate.markRejected("worker " + host.getWorker() + " has another PATH");
    } else if (!answer.differences().isEmpty()) {
      for (Observation recorded : candidate.hostObservations) {
        Observation actual = answer.differences().get(recorded);
        if (actual != null) {
          candidate.markRejected(
              new Difference(recorded, actual), " on worker " + host.getWorker());
          return;
        }
      }
    }
  }

  private void pinBundles() throws InterruptedException {
    Map<WorkerAddress, SharedPinReceipt> receipts =
        callWorkers(
            candidate -> candidate.holders,
            (holder, held) -> {
              SharedPinRequest.Builder request = SharedPinRequest.newBuilder();
              held.forEach(
                  candidate -> request.addBundles(candidate.reused.getSaved().getBundle()));
              return ports.sharePins(holder, request.build());
            });
    for (Candidate candidate : candidates) {
      String bundleId = candidate.lookup.getBundleId();
      candidate.holders.stream()
          .map(receipts::get)
          .filter(receipt -> receipt != null && receipt.getPinnedBundleIdsList().contains(bundleId))
          .forEach(
              receipt -> candidate.reused.getSavedBuilder().addHolders(receipt.getIncarnation()));
      if (candidate.reused.getSaved().getHoldersCount() == candidate.holders.size()) {
        candidate.lookup.recordHit(candidate.sourceRun, candidate.reused.build());
      } else {
        candidate.markRejected(LOST_COPY);
      }
    }
  }

  private TaskPlan getPlan(Candidate candidate) {
    return files.getRun().graph().getTask(candidate.lookup.getTask());
  }

  /** Calls each worker once, with the candidates that list it. The result lacks failed calls. */
  private <T> Map<WorkerAddress, T> callWorkers(
      Function<Candidate, Collection<WorkerAddress>> listWorkers, WorkerCall<T> call)
      throws InterruptedException {
    Map<WorkerAddress, List<Candidate>> candidatesByWorker = new LinkedHashMap<>();
    for (Candidate candidate : candidates) {
      for (WorkerAddress worker : listWorkers.apply(candidate)) {
        candidatesByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(candidate);
      }
    }
    Map<WorkerAddress, T> replies = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        candidatesByWorker.entrySet(),
        MAX_CONCURRENT_CALLS,
        entry -> {
          try {
            replies.put(entry.getKey(), call.callWorker(entry.getKey(), entry.getValue()));
          } catch (IOException _) {
            // The explanations of its candidates report it.
          }
        });
    return replies;
  }
}
