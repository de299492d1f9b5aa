package dev.freezeframe.protocol;

/** The number of an epoch of one run. */
public record Epoch(long value) {
  /** Precedes every epoch of a run. */
  public static final Epoch ZERO = new Epoch(0);

  public Epoch getNext() {
    return new Epoch(value + 1);
  }

  public boolean isBefore(Epoch other) {
    return value < other.value;
  }

  public boolean isAfter(Epoch other) {
    return value > other.value;
  }

  // The generated equals and hashCode are linked at their first call, which delays a first pause.
  @Override
  public boolean equals(Object other) {
    return other instanceof Epoch epoch && value == epoch.value;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
