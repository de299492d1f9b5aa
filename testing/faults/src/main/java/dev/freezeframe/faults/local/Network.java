package dev.freezeframe.faults.local;

import static java.util.stream.Collectors.joining;

import dev.freezeframe.fixture.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Routes packets between one network namespace per machine. A partition drops them silently, so
 * connections stall as they do on a real network.
 */
final class Network {
  private static final CommandRunner IP_BATCH = CommandRunner.forProgram("ip", "-batch", "-");
  private static final String SUBNET = "192.0.2.";
  private static final String ROUTER_ADDRESS = SUBNET + 254;

  private final Set<String> dropRules = new LinkedHashSet<>();
  private int machineCount;

  /**
   * Makes this process's namespace the router. It must be a new one, with only a loopback device.
   */
  Network() throws IOException {
    if (!IP_BATCH.runWithInput("link show up\n").expectSuccess().stdout().isBlank()) {
      throw new IOException(
          "the local harness needs its own namespaces: start it with testing/faults/run");
    }
    CommandRunner.forProgram("mount").run("-t", "tmpfs", "tmpfs", "/run").expectSuccess();
    IP_BATCH
        .runWithInput("link set lo up\naddress add " + ROUTER_ADDRESS + " dev lo\n")
        .expectSuccess();
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
  }

  /** Creates the namespace {@code name} and returns its address. */
  String addMachine(String name) {
    String address = SUBNET + ++machineCount;
    IP_BATCH
        .runWithInput(
            """
        netns add %1$s
        link add name %1$s type veth peer name eth0 netns %1$s
        link set dev %1$s up
        route add %2$s dev %1$s src %3$s
        """
                .formatted(name, address, ROUTER_ADDRESS))
        .expectSuccess();
    CommandRunner.forProgram("ip", "-netns", name, "-batch", "-")
        .runWithInput(
            """
        link set lo up
        link set eth0 up
        address add %s dev eth0
        route add default via %s dev eth0 onlink
        """
                .formatted(address, ROUTER_ADDRESS))
        .expectSuccess();
    return address;
  }

  /**
   * Drops the packets from each of {@code sources} to each other machine of {@code destinations}.
   */
  void dropPackets(List<Machine> sources, List<Machine> destinations) {
    List<String> newRules = new ArrayList<>();
    for (Machine source : sources) {
      destinations.stream()
          .map(destination -> "from " + source.getAddress() + " to " + destination.getAddress())
          .filter(dropRules::add)
          .forEach(newRules::add);
    }
    changeRules("add", newRules);
  }

  void healPartitions() {
    changeRules("delete", dropRules);
    dropRules.clear();
  }

  private static void changeRules(String action, Collection<String> rules) {
    IP_BATCH
        .runWithInput(
            rules.stream()
                .map(rule -> "rule " + action + " " + rule + " blackhole\n")
                .collect(joining()))
        .expectSuccess();
  }
}
