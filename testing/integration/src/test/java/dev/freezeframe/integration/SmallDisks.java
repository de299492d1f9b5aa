package dev.freezeframe.integration;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.fixture.TestCluster;

/** Gives workers of a local cluster file systems that a test can fill. */
final class SmallDisks {
  private SmallDisks() {}

  /**
   * Restarts a worker with an empty data directory of 128 MiB and 8,192 inodes, or skips the test.
   */
  static void restartWorker(TestCluster cluster, String worker) {
    assumeTrue(NinjaProject.areNamespacesPermitted(), "mount namespaces are not permitted");
    cluster.terminateNode(worker);
    cluster
        .getCli()
        .withWrapper(
            "unshare",
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            "mount -t tmpfs -o size=128m,nr_inodes=8k tmpfs \"$0\" && exec \"$@\"",
            cluster.getDirectory().resolve(worker).resolve("data"))
        .run("local", "start", "--directory", cluster.getDirectory())
        .expectSuccess();
    cluster.start();
  }
}
