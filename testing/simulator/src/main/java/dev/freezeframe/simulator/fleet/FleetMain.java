package dev.freezeframe.simulator.fleet;

import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.HaltingControlThread;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.NodeCredentials;
import dev.freezeframe.worker.attempt.AttemptPorts;
import dev.freezeframe.worker.attempt.ConditionEvaluator;
import dev.freezeframe.worker.control.WorkerController;
import dev.freezeframe.worker.node.ControlLinks;
import dev.freezeframe.worker.node.KnownCoordinators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs workers that have the production controller and their own TLS connections, but only {@link
 * InstantTask}s, until the process is killed.
 */
@Command(
    name = "fleet",
    description = "Connects simulated workers to real coordinators.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class FleetMain implements Callable<Integer> {
  @Option(
      names = "--coordinator-directory",
      required = true,
      description = "A coordinator's directory, whose key signs the workers' certificates.")
  private Path coordinatorDirectory = Path.of("");

  @Option(
      names = "--id-prefix",
      description = "The prefix of the worker IDs, which are also the machine IDs.")
  private String idPrefix = "fleet";

  @Option(names = "--advertise", description = "The address that the workers listen on.")
  private String host = "127.0.0.1";

  @Option(names = "--workers", description = "Each needs about ten file descriptors. At least 2.")
  private int workerCount = 1_000;

  @Option(names = "--slots", description = "The CPU slots of each worker.")
  private int slotCount = 15;

  @Option(
      names = "--threads",
      description = "The number of control threads that the workers share.")
  private int threadCount = 8;

  @Option(
      names = "--endless-command",
      description =
          "A task whose command contains this pattern never ends. Any other succeeds at once.")
  private Pattern endlessCommand = Pattern.compile("runs_until_stop");

  @Option(names = "--control-only", description = "Tasks fetch no specification and never end.")
  private boolean controlOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (workerCount < 2) {
      throw new IllegalArgumentException("--workers is " + workerCount + ", expected at least 2");
    }
    NodeDirectory directory = new NodeDirectory(coordinatorDirectory);
    ClusterConfig cluster = NodeProperties.load(directory).toCoordinatorConfig().cluster();
    CertificateAuthority authority = CertificateAuthority.load(directory);
    List<Incarnation> incarnations =
        IntStream.range(0, workerCount).mapToObj(this::createIncarnation).toList();
    // Creating a TLS context takes tens of milliseconds, so the threads' workers start in parallel.
    IntStream.range(0, Math.min(threadCount, workerCount))
        .parallel()
        .forEach(
            threadIndex -> startWorkersOfThread(threadIndex, incarnations, authority, cluster));
    Thread.currentThread().join();
    return CommandLine.ExitCode.OK;
  }

  private void startWorkersOfThread(
      int threadIndex,
      List<Incarnation> incarnations,
      CertificateAuthority authority,
      ClusterConfig cluster) {
    NettyTransport transport = null;
    try {
      for (int index = threadIndex; index < workerCount; index += threadCount) {
        NodeCredentials credentials =
            authority.issueCredentials(
                NodeIdentity.ofWorker(incarnations.get(index).getWorker()), List.of());
        transport =
            transport == null
                ? NettyTransport.create(credentials)
                : transport.createOnSameThreads(credentials);
        startWorker(
            transport,
            cluster,
            incarnations.get(index),
            incarnations.get((index + 1) % workerCount));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Incarnation createIncarnation(int index) {
    return Incarnation.newBuilder()
        .setWorker(idPrefix + "-" + index)
        .setNonce(RandomGenerator.getDefault().nextLong())
        .build();
  }

  private void startWorker(
      Transport transport, ClusterConfig cluster, Incarnation incarnation, Incarnation peer)
      throws IOException {
    WorkerId worker = WorkerId.of(incarnation);
    FleetStorage storage = new FleetStorage(transport, incarnation, peer);
    int port = transport.listen(new InetSocketAddress(host, 0));
    WorkerDescriptor registration =
        WorkerDescriptor.newBuilder()
            .setIncarnation(incarnation)
            .setSlots(slotCount)
            .setAddress(
                WorkerAddress.newBuilder()
                    .setWorker(worker.value())
                    .setMachine(worker.value())
                    .setHost(host)
                    .setPort(port))
            .build();

    HaltingControlThread thread = new HaltingControlThread(transport.getControlExecutor());
    KnownCoordinators coordinators = new KnownCoordinators(cluster.coordinators(), _ -> {});
    ControlLinks links = new ControlLinks(transport, thread, coordinators);
    Consumer<String> onLeader =
        leader -> {
          if (!controlOnly) {
            coordinators.findAddress(leader).ifPresent(storage::setLeader);
          }
        };
    AttemptPorts.Factory tasks =
        (attempt, listener, _) -> {
          InstantTask task =
              new InstantTask(attempt, listener, storage, endlessCommand, controlOnly);
          return new AttemptPorts(task, task);
        };
    thread.execute(
        () -> {
          WorkerController controller =
              new WorkerController(
                  registration,
                  cluster.timeouts().leaseDuration(),
                  thread,
                  links.createPorts(_ -> {}, onLeader, _ -> {}),
                  tasks,
                  (breakpoints, _, onSelected) ->
                      onSelected.accept(new ConditionEvaluator.Selection(breakpoints, Map.of())));
          links.start(controller);
          controller.start();
        });
  }
}
