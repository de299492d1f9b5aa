package dev.freezeframe.benchmarks.workload;

import java.time.Duration;

/** Generates one producer, which is the first task, and live tasks that all read its artifact. */
public record FanOutWorkloadGenerator(
    int consumerCount, long artifactBytes, Duration heartbeatInterval) {
  public static final int FULL_CONSUMER_COUNT = 2_000;

  public Workload generateWorkload(String name) {
    Workload workload = new Workload(name, heartbeatInterval);
    GeneratedTask producer = workload.addTask("producer");
    producer.setOutputBytes((double) artifactBytes);
    producer.setCpuCount(Workload.IDLE_CPU_COUNT);
    workload.addLiveTasks(consumerCount).forEach(consumer -> consumer.addProducer(producer));
    return workload;
  }
}
