package dev.freezeframe.worker.channel.endpoint;

/** One connection of a task, which has at most one request in progress. */
public interface TaskConnection {
  /** Queues the reply. It neither blocks nor calls the endpoint. */
  void sendReply(Reply reply);
}
