package dev.freezeframe.benchmarks.workload;

import java.time.Duration;

/**
 * Generates one producer, which is the first task, and live tasks that all read its artifact.
 *
 * @param consumerCpuCount each consumer's CPU request, which limits how many share a worker
 */
public record FanOutWorkloadGenerator(
    int consumerCount, double consumerCpuCount, long artifactBytes, Duration heartbeatInterval) {
  public static final int FULL_CONSUMER_COUNT = 2_000;

  public Workload generateWorkload(String name) {
    Workload workload = new Workload(name, heartbeatInterval);
    GeneratedTask producer = workload.addTask("producer");
    producer.setOutputBytes((double) artifactBytes);
    producer.setCpuCount(Workload.IDLE_CPU_COUNT);
    for (GeneratedTask consumer : workload.addLiveTasks(consumerCount)) {
      consumer.addProducer(producer);
      consumer.setCpuCount(consumerCpuCount);
    }
    return workload;
  }
}
