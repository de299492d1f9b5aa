package dev.freezeframe.protocol;

/** The name of a machine. Workers with the same one can fail together. */
public record MachineId(String value) implements Comparable<MachineId> {
  public static MachineId of(WorkerAddress address) {
    return new MachineId(address.getMachine());
  }

  @Override
  public int compareTo(MachineId other) {
    return value.compareTo(other.value);
  }

  // The generated equals and hashCode are linked at their first call, on the control thread.
  @Override
  public boolean equals(Object other) {
    return other instanceof MachineId id && value.equals(id.value);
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
