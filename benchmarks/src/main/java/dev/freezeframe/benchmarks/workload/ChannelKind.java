package dev.freezeframe.benchmarks.workload;

/** What the task program sends on a channel. One channel can be of several kinds. */
enum ChannelKind {
  /** Messages of 100 bytes, paced by {@link TaskOption#SEND_INTERVAL_US}. */
  PERIODIC,
  /** One message for each message that arrives from the channel's receiver. */
  ECHO,
  /** The stop message, when the sender itself stops. */
  STOP
}
