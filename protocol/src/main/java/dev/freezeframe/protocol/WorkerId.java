package dev.freezeframe.protocol;

/** The name of a worker, which all of its incarnations share. */
public record WorkerId(String value) implements Comparable<WorkerId> {
  public static WorkerId of(Incarnation incarnation) {
    return new WorkerId(incarnation.getWorker());
  }

  public static WorkerId of(WorkerAddress address) {
    return new WorkerId(address.getWorker());
  }

  @Override
  public int compareTo(WorkerId other) {
    return value.compareTo(other.value);
  }

  // The generated equals and hashCode are linked at their first call, on the control thread.
  @Override
  public boolean equals(Object other) {
    return other instanceof WorkerId id && value.equals(id.value);
  }

  @Override
  public int hashCode() {
    return value.hashCode();
  }

  @Override
  public String toString() {
    return value;
  }
}
