import dev.freezeframe.task.Task;

/** A task that shows the debugger how many messages it has received. */
void main() {
  try (Task task = Task.connect()) {
    for (int messageCount = 1; task.receive().isPresent(); messageCount++) {
      task.setState("message_count", messageCount);
    }
  }
}
