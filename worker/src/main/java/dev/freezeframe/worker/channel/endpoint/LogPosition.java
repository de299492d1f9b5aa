package dev.freezeframe.worker.channel.endpoint;

/** A record boundary of a channel log: the number and the size of the records before it. */
public record LogPosition(long messageCount, long offset) {
  static final LogPosition START = new LogPosition(0, 0);
}
