package dev.freezeframe.action;

import dev.freezeframe.protocol.Observation;

/** An observation of a result, and the different answer that a view gives. */
public record Difference(Observation recorded, Observation actual) {
  /** Returns a clause for users, such as "/src/a.h has changed". */
  public String describe() {
    return recorded.getPath() + " " + describeChange();
  }

  private String describeChange() {
    if (recorded.getType() == Observation.Type.UNKNOWN
        || actual.getType() == Observation.Type.UNKNOWN) {
      return "may have changed";
    }
    if (recorded.getType() == Observation.Type.ABSENT) {
      return actual.getType() == Observation.Type.ABSENT
          ? "has a parent of another type"
          : "has been created";
    }
    if (actual.getType() == Observation.Type.ABSENT) {
      return "has been deleted";
    }
    if (recorded.getType() != actual.getType()) {
      return "has another type or mode";
    }
    return switch (recorded.getKind()) {
      case LISTING -> "has other entries";
      case TIMESTAMP -> "has another modification time";
      case ENTRY, TREE, WRITE, UNRECOGNIZED -> "has changed";
    };
  }
}
