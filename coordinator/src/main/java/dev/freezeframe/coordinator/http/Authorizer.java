package dev.freezeframe.coordinator.http;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.cluster.Tokens;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.util.Optional;

/**
 * Decides whether a token may use a route. Any replica's users can be out of date, so every refusal
 * is confirmed by the leader.
 */
record Authorizer(Authenticator authenticator, ReplicaDirectory replicas) {
  User authorizeToken(String token, User.Role requiredRole, Route.Consistency consistency)
      throws IOException, InterruptedException {
    String tokenHash = Tokens.hashToken(token);
    Optional<User> localUser =
        authenticator.findUser(tokenHash).filter(user -> hasRole(user, requiredRole));
    boolean verifiesAcceptance =
        consistency != Route.Consistency.DISCOVERY && !consistency.requiresLeader();
    if (localUser.isPresent() && !verifiesAcceptance) {
      return localUser.get();
    }
    try {
      return checkUser(replicas.fetchConfirmedUser(tokenHash), requiredRole);
    } catch (IOException e) {
      if (consistency.requiresLeader()) {
        throw RefusalException.createNotLeader();
      }
      // Monitoring and recovery must work without a quorum. Before its log is replayed, a replica
      // knows only the tokens of its snapshot, which may have been revoked long ago.
      Optional<User> lastKnownUser =
          switch (consistency) {
            case RECOVERY ->
                replicas
                    .fetchStoredUsers()
                    .flatMap(users -> authenticator.findUser(tokenHash, users));
            case DELEGATED -> Optional.empty();
            default -> localUser.filter(_ -> replicas.hasAppliedLog());
          };
      return lastKnownUser
          .filter(user -> hasRole(user, requiredRole))
          .orElseThrow(
              () ->
                  new ApiException(
                      ErrorCode.NO_LEADER,
                      replicas
                          .describeStartupWait()
                          .orElse("this replica cannot verify the token: " + e.getMessage())));
    }
  }

  private static User checkUser(Optional<User> confirmedUser, User.Role requiredRole) {
    User user =
        confirmedUser.orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.UNAUTHENTICATED, "the token is unknown or has been revoked"));
    if (!hasRole(user, requiredRole)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "this request requires the role %s, but user %s has the role %s"
              .formatted(
                  Json.formatEnum(requiredRole), user.getName(), Json.formatEnum(user.getRole())));
    }
    return user;
  }

  private static boolean hasRole(User user, User.Role requiredRole) {
    return user.getRoleValue() >= requiredRole.getNumber();
  }
}
