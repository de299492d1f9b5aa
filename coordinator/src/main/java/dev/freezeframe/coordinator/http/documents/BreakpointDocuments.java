package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.breakpoint.BreakpointInfo;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.RunHeader;
import java.util.List;

/** Converts breakpoints and their locations to and from the API's form. */
public final class BreakpointDocuments {
  private static final String SAFEPOINT_PREFIX = "safepoint:";

  private BreakpointDocuments() {}

  public static List<BreakpointInfo> listBreakpoints(RunHeader header) {
    return header.getBreakpointsList().stream()
        .map(BreakpointDocuments::describeBreakpoint)
        .toList();
  }

  public static BreakpointInfo describeBreakpoint(Breakpoint breakpoint) {
    return new BreakpointInfo(
        breakpoint.getId(),
        breakpoint.getGlob(),
        formatLocation(breakpoint.getLocation()),
        breakpoint.hasCondition() ? breakpoint.getCondition() : null,
        breakpoint.getOnce(),
        breakpoint.getUser());
  }

  static String formatLocation(Location location) {
    return location.getKind() == Location.Kind.SAFEPOINT
        ? SAFEPOINT_PREFIX + location.getLabel()
        : Json.formatEnum(location.getKind());
  }

  public static Location parseLocation(String at) {
    if (at.startsWith(SAFEPOINT_PREFIX) && !at.equals(SAFEPOINT_PREFIX)) {
      return Location.newBuilder()
          .setKind(Location.Kind.SAFEPOINT)
          .setLabel(at.substring(SAFEPOINT_PREFIX.length()))
          .build();
    }
    Location.Kind kind =
        switch (at) {
          case "before" -> Location.Kind.BEFORE;
          case "after" -> Location.Kind.AFTER;
          case "failure" -> Location.Kind.FAILURE;
          case "timeout" -> Location.Kind.TIMEOUT;
          case "running" -> Location.Kind.RUNNING;
          case "signal" -> Location.Kind.SIGNAL;
          default ->
              throw ApiException.createInvalidRequest(
                  "\"at\" must be before, running, signal, after, failure, timeout or safepoint:LABEL, but is \""
                      + at
                      + "\"");
        };
    return Location.newBuilder().setKind(kind).build();
  }
}
