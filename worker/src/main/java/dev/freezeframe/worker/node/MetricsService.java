package dev.freezeframe.worker.node;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.protocol.WorkerMetrics;
import dev.freezeframe.transport.rpc.MetricsMethods;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.worker.execution.ExecutionService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures the worker on request, so that metrics cost nothing unless they are scraped. */
record MetricsService(ExecutionService execution, BlobStore store, long blobQuotaBytes) {
  void registerMethods(RpcServer server) {
    server.registerMethod(MetricsMethods.READ_METRICS, (_, _) -> readMetrics());
  }

  private WorkerMetrics readMetrics() throws IOException {
    return WorkerMetrics.newBuilder()
        .setAttemptCount(execution.getAttemptCount())
        .setBlobBytes(store.getSpace().getTotalBytes())
        .setBlobQuotaBytes(blobQuotaBytes)
        .setDiskFreeBytes(store.getSpace().getFreeBytes())
        .setResidentMemoryBytes(readResidentBytes())
        .setCpuTimeMs(ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis())
        .build();
  }

  private static long readResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
