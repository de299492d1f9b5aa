package dev.freezeframe.transport.config;

import static java.util.stream.Collectors.joining;

import dev.freezeframe.files.ConfigFiles;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.NodeIdentity;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Function;

/** The entries of a {@code node.properties} file, and their conversion to configuration records. */
public record NodeProperties(Map<String, String> entries) {
  public static final String ID = "id";
  public static final String BIND_HOST = "bind-host";
  public static final String ADMIN_TOKEN_SHA256 = "admin-token-sha256";
  public static final String JOIN_TOKEN_ID = "join-token-id";
  public static final String MACHINE = "machine";
  public static final String HOST = "host";
  public static final String PORT = "port";
  public static final String BIND_PORT = "bind-port";
  public static final String SLOTS = "slots";
  public static final String NINJA_JOBS = "ninja-jobs";
  public static final String MEMORY_BYTES = "memory-bytes";
  public static final String DISK_QUOTA_BYTES = "disk-quota-bytes";
  public static final String CGROUP_DIRECTORY = "cgroup-directory";
  public static final String SANDBOX = "sandbox";
  public static final String JOIN_TOKEN_FILE = "join-token-file";
  public static final String HIDDEN_SIBLINGS = "hidden-siblings";
  public static final String LABEL_PREFIX = "label.";

  private static final String FORMAT_VERSION = "format-version";
  private static final String CURRENT_FORMAT_VERSION = "1";
  private static final String CLUSTER_ID = "cluster.id";
  private static final String COORDINATORS = "cluster.coordinators";
  private static final String LEASE = "cluster.lease-ms";
  private static final String WATCHDOG_GRACE = "cluster.watchdog-grace-ms";
  private static final String DRIFT_MARGIN = "cluster.drift-margin-ms";
  private static final String ARTIFACT_LOSS_GRACE = "cluster.artifact-loss-grace-ms";
  private static final String HTTPS_PORT = "https-port";

  private static final String ALL_INTERFACES = "0.0.0.0";
  private static final List<String> SANDBOX_MODES = List.of("namespaces", "auto", "none");
  private static final int MAX_SLOTS = 100_000;
  private static final long MAX_BYTES = 1L << 59;
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  public NodeProperties {
    entries = Map.copyOf(entries);
  }

  /** Returns the entries that all nodes of {@code cluster} share. */
  public static NodeProperties ofCluster(ClusterConfig cluster) {
    Map<String, Object> entries = new TreeMap<>();
    entries.put(CLUSTER_ID, cluster.clusterId());
    entries.put(LEASE, cluster.timeouts().leaseDuration().toMillis());
    entries.put(WATCHDOG_GRACE, cluster.timeouts().watchdogGrace().toMillis());
    entries.put(DRIFT_MARGIN, cluster.timeouts().driftMargin().toMillis());
    entries.put(ARTIFACT_LOSS_GRACE, cluster.timeouts().artifactLossGrace().toMillis());
    return new NodeProperties(Map.of(FORMAT_VERSION, CURRENT_FORMAT_VERSION))
        .withEntries(entries)
        .withCoordinators(cluster.coordinators());
  }

  public static NodeProperties load(NodeDirectory directory) throws IOException {
    Properties properties = new Properties();
    Path file = directory.getConfigFile();
    try {
      properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (CharacterCodingException e) {
      throw new InvalidConfigException(file + " is not valid UTF-8", e);
    } catch (IllegalArgumentException e) {
      throw new InvalidConfigException(file + ": " + e.getMessage(), e);
    }
    Map<String, String> entries = new TreeMap<>();
    properties.forEach((key, value) -> entries.put(key.toString(), value.toString()));
    return new NodeProperties(entries);
  }

  public void save(NodeDirectory directory) throws IOException {
    Properties properties = new Properties();
    properties.putAll(entries);
    StringWriter text = new StringWriter();
    properties.store(text, " A Freezeframe node reads this file when it starts.");
    ConfigFiles.writePublicFile(directory.getConfigFile(), text.toString());
  }

  /** Returns a copy in which the string forms of {@code overrides} replace or add entries. */
  public NodeProperties withEntries(Map<String, ?> overrides) {
    Map<String, String> merged = new TreeMap<>(entries);
    overrides.forEach((key, value) -> merged.put(key, value.toString()));
    return new NodeProperties(merged);
  }

  /** Returns a copy without the entries whose keys start with {@code prefix}. */
  public NodeProperties withoutPrefix(String prefix) {
    Map<String, String> remaining = new TreeMap<>(entries);
    remaining.keySet().removeIf(key -> key.startsWith(prefix));
    return new NodeProperties(remaining);
  }

  /** Returns a copy that lists exactly {@code coordinators}. */
  public NodeProperties withCoordinators(List<CoordinatorEndpoint> coordinators) {
    Map<String, Object> added = new TreeMap<>();
    added.put(
        COORDINATORS, coordinators.stream().map(CoordinatorEndpoint::id).collect(joining(",")));
    for (CoordinatorEndpoint coordinator : coordinators) {
      added.put(getCoordinatorKey(coordinator.id(), HOST), coordinator.host());
      added.put(getCoordinatorKey(coordinator.id(), PORT), coordinator.nodePort());
      added.put(getCoordinatorKey(coordinator.id(), HTTPS_PORT), coordinator.httpsPort());
    }
    return withoutPrefix(COORDINATORS).withEntries(added);
  }

  /** Throws {@link IllegalArgumentException}, naming the key, if an entry is invalid. */
  public CoordinatorConfig toCoordinatorConfig() {
    return parseEntries(NodeProperties::parseCoordinator);
  }

  /** Throws {@link IllegalArgumentException}, naming the key, if an entry is invalid. */
  public WorkerConfig toWorkerConfig() {
    return parseEntries(NodeProperties::parseWorker);
  }

  private <T> T parseEntries(Function<PropertyReader, T> parser) {
    PropertyReader reader = new PropertyReader(entries);
    try {
      String version = reader.takeString(FORMAT_VERSION);
      if (!version.equals(CURRENT_FORMAT_VERSION)) {
        throw new IllegalArgumentException(
            "'%s' is %s, expected %s".formatted(FORMAT_VERSION, version, CURRENT_FORMAT_VERSION));
      }
      T config = parser.apply(reader);
      reader.checkAllTaken();
      return config;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("node.properties: " + e.getMessage(), e);
    }
  }

  private static CoordinatorConfig parseCoordinator(PropertyReader reader) {
    ClusterConfig cluster = parseCluster(reader);
    CoordinatorEndpoint endpoint = cluster.getCoordinator(reader.takeString(ID));
    return new CoordinatorConfig(
        cluster,
        endpoint.id(),
        reader.takeOptional(BIND_HOST).orElse(ALL_INTERFACES),
        reader.takePort(BIND_PORT, endpoint.nodePort()),
        reader.takePort("bind-https-port", endpoint.httpsPort()),
        reader.takeSha256(ADMIN_TOKEN_SHA256),
        reader.takeString(JOIN_TOKEN_ID),
        reader.takeOptionalCount("relay-group-size"),
        reader.takeOptionalCount("min-relayed-worker-count"),
        parseRetention(reader));
  }

  private static RetentionConfig parseRetention(PropertyReader reader) {
    RetentionConfig defaults = RetentionConfig.DEFAULT;
    return new RetentionConfig(
        Duration.ofSeconds(
            reader.takeNumber(
                "retention-seconds", 1, Integer.MAX_VALUE, defaults.maxAge().toSeconds())),
        reader.takeOptionalCount("retention-run-count").orElse(defaults.maxRunCount()),
        reader.takeNumber(
            "retention-memory-bytes", 1, Long.MAX_VALUE, defaults.targetMemoryBytes()),
        Duration.ofSeconds(
            reader.takeNumber(
                "retention-worker-seconds",
                1,
                Integer.MAX_VALUE,
                defaults.maxFencedWorkerAge().toSeconds())));
  }

  private static WorkerConfig parseWorker(PropertyReader reader) {
    WorkerAddress address =
        WorkerAddress.newBuilder()
            .setWorker(NodeIdentity.ofWorker(reader.takeString(ID)).nodeId())
            .setMachine(reader.takeString(MACHINE))
            .setHost(reader.takeString(HOST))
            .setPort(reader.takePort(PORT))
            .build();
    String sandboxMode = reader.takeOptional(SANDBOX).orElse(SANDBOX_MODES.getFirst());
    if (!SANDBOX_MODES.contains(sandboxMode)) {
      throw new IllegalArgumentException(
          "'%s' is '%s', expected one of %s".formatted(SANDBOX, sandboxMode, SANDBOX_MODES));
    }
    return new WorkerConfig(
        parseCluster(reader),
        address,
        reader.takeOptional(BIND_HOST).orElse(ALL_INTERFACES),
        reader.takePort(BIND_PORT, address.getPort()),
        (int) reader.takeNumber(SLOTS, 0, MAX_SLOTS),
        reader.takeOptionalCount(NINJA_JOBS),
        reader.takeNumber(MEMORY_BYTES, 1, MAX_BYTES),
        reader.takeWithPrefix(LABEL_PREFIX),
        reader.takeOptional(CGROUP_DIRECTORY).map(Path::of),
        sandboxMode,
        reader.takeOptionalGlob(HIDDEN_SIBLINGS),
        reader.takeOptional(JOIN_TOKEN_FILE).map(Path::of),
        reader.takeNumber(DISK_QUOTA_BYTES, 1, MAX_BYTES));
  }

  private static ClusterConfig parseCluster(PropertyReader reader) {
    ClusterTimeouts defaults = ClusterTimeouts.DEFAULT;
    return new ClusterConfig(
        reader.takeString(CLUSTER_ID),
        Arrays.stream(reader.takeString(COORDINATORS).split(","))
            .map(id -> parseEndpoint(reader, id.strip()))
            .toList(),
        new ClusterTimeouts(
            parseTimeout(reader, LEASE, defaults.leaseDuration()),
            parseTimeout(reader, WATCHDOG_GRACE, defaults.watchdogGrace()),
            parseTimeout(reader, DRIFT_MARGIN, defaults.driftMargin()),
            parseTimeout(reader, ARTIFACT_LOSS_GRACE, defaults.artifactLossGrace())));
  }

  private static CoordinatorEndpoint parseEndpoint(PropertyReader reader, String id) {
    return new CoordinatorEndpoint(
        id,
        reader.takeString(getCoordinatorKey(id, HOST)),
        reader.takePort(getCoordinatorKey(id, PORT)),
        reader.takePort(getCoordinatorKey(id, HTTPS_PORT)));
  }

  private static Duration parseTimeout(PropertyReader reader, String key, Duration defaultValue) {
    return Duration.ofMillis(
        reader.takeNumber(key, 1, MAX_TIMEOUT.toMillis(), defaultValue.toMillis()));
  }

  private static String getCoordinatorKey(String coordinatorId, String key) {
    return COORDINATORS + "." + coordinatorId + "." + key;
  }
}
