package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.User;

/** Decides who may end a run or change what it consists of. Any engineer may debug it. */
final class RunOwners {
  private RunOwners() {}

  /**
   * Refuses unless {@code user} has submitted {@code run}, is one of its co-owners, or is an
   * administrator.
   */
  static void checkOwner(User user, RunHeader run, String action) {
    if (user.getRole() != User.Role.ADMIN
        && !user.getName().equals(run.getSubmittedBy())
        && !run.getCoOwnersList().contains(user.getName())) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "user %s may not %s run %s, which belongs to %s; ask that user or an administrator"
              .formatted(user.getName(), action, run.getId(), run.getSubmittedBy()));
    }
  }
}
