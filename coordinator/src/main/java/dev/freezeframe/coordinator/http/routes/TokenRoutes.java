package dev.freezeframe.coordinator.http.routes;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.cluster.Quota;
import dev.freezeframe.api.cluster.TokenInfo;
import dev.freezeframe.api.cluster.TokenList;
import dev.freezeframe.api.cluster.TokenRequest;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.ApiServices;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.User;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Creates, lists and revokes user tokens. The cluster only ever sees and stores their hashes. */
final class TokenRoutes implements RouteGroup {
  private static final Pattern USER_NAME =
      Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}._@+-]{0,63}");
  private static final Pattern SHA256 = Pattern.compile("\\p{XDigit}{64}");
  private static final int MAX_USERS = 10_000;

  private final ApiServices services;

  TokenRoutes(ApiServices services) {
    this.services = services;
  }

  @Override
  public void registerRoutes(Router router) {
    router.get(
        "/v1/user",
        User.Role.VIEWER,
        exchange -> exchange.sendJson(describeToken(exchange.getUser())));
    router.get(
        "/v1/tokens",
        User.Role.ADMIN,
        exchange ->
            exchange.sendJson(
                new TokenList(
                    services.authenticator().getUsers().values().stream()
                        .map(TokenRoutes::describeToken)
                        .toList())));
    router.put(
        "/v1/tokens/{name}",
        User.Role.ADMIN,
        exchange ->
            exchange.sendJson(createToken(exchange, exchange.readJson(TokenRequest.class))));
    router.put(
        "/v1/tokens/{name}/quota",
        User.Role.ADMIN,
        exchange -> exchange.sendJson(setQuota(exchange, exchange.readJson(Quota.class))));
    router.delete(
        "/v1/tokens/{name}", User.Role.ADMIN, exchange -> exchange.sendJson(revokeToken(exchange)));
  }

  /** Synchronized, as revocation is, so that the checks still hold at the commit. */
  private synchronized TokenInfo createToken(ApiExchange exchange, TokenRequest request)
      throws InterruptedException {
    String name = exchange.getPathParameter("name");
    User.Builder requested = parseUser(name, request).toBuilder();
    Map<String, User> users = readUsers();
    User previous = users.getOrDefault(name, User.getDefaultInstance());
    User user =
        requested
            .setMaxSlots(previous.getMaxSlots())
            .setMaxStoredBytes(previous.getMaxStoredBytes())
            .build();
    ClusterCommand command =
        ClusterCommand.parse(
            services.coordinator(), exchange, "create-token " + name + " " + request.sha256());
    if (command.isRepeated()) {
      return describeToken(user);
    }
    User existing = users.get(name);
    if (existing != null
        && !existing.getRevoked()
        && !existing.equals(user)
        && !request.replace()) {
      throw new ApiException(
          ErrorCode.INVALID_STATE, "user " + name + " already has a token; revoke or replace it");
    }
    if (existing == null && users.size() >= MAX_USERS) {
      throw new ApiException(
          ErrorCode.INVALID_STATE,
          "the cluster already has the maximum of " + MAX_USERS + " users");
    }
    if (users.values().stream()
        .anyMatch(
            other ->
                other.getTokenSha256().equals(user.getTokenSha256())
                    && (other.getRevoked() || !other.getName().equals(name)))) {
      throw new ApiException(
          ErrorCode.INVALID_STATE, "that token has been revoked or belongs to another user");
    }
    return saveUser(user, users, command);
  }

  private static User parseUser(String name, TokenRequest request) {
    if (!USER_NAME.matcher(name).matches()) {
      throw ApiException.createInvalidRequest(
          "user name \""
              + name
              + "\" must start with a letter or digit and have up to 64 letters, digits or ._@+-");
    }
    if (!SHA256.matcher(request.sha256()).matches()) {
      throw ApiException.createInvalidRequest("field \"sha256\" must be 64 hexadecimal digits");
    }
    return User.newBuilder()
        .setName(name)
        .setRole(User.Role.valueOf(request.role().name()))
        .setTokenSha256(ByteString.fromHex(request.sha256()))
        .build();
  }

  private synchronized TokenInfo revokeToken(ApiExchange exchange) throws InterruptedException {
    String name = exchange.getPathParameter("name");
    Map<String, User> users = readUsers();
    User revoked = getUser(users, name).toBuilder().setRevoked(true).build();
    ClusterCommand command =
        ClusterCommand.parse(services.coordinator(), exchange, "revoke-token " + name);
    return command.isRepeated() ? describeToken(revoked) : saveUser(revoked, users, command);
  }

  private synchronized TokenInfo setQuota(ApiExchange exchange, Quota quota)
      throws InterruptedException {
    if (requireNonNullElse(quota.slots(), 1) < 1
        || requireNonNullElse(quota.storageBytes(), 1L) < 1) {
      throw ApiException.createInvalidRequest(
          "fields \"slots\" and \"storage_bytes\" must be positive, or null for no limit");
    }
    String name = exchange.getPathParameter("name");
    Map<String, User> users = readUsers();
    User user =
        getUser(users, name).toBuilder()
            .setMaxSlots(requireNonNullElse(quota.slots(), 0))
            .setMaxStoredBytes(requireNonNullElse(quota.storageBytes(), 0L))
            .build();
    ClusterCommand command =
        ClusterCommand.parse(services.coordinator(), exchange, "set-quota " + name + " " + quota);
    return command.isRepeated() ? describeToken(user) : saveUser(user, users, command);
  }

  private static User getUser(Map<String, User> users, String name) {
    User user = users.get(name);
    if (user == null) {
      throw new ApiException(ErrorCode.NOT_FOUND, "there is no user \"" + name + "\"");
    }
    return user;
  }

  private Map<String, User> readUsers() throws InterruptedException {
    Futures.await(services.coordinator().confirmLeadership());
    return services.authenticator().getUsers();
  }

  private TokenInfo saveUser(User user, Map<String, User> users, ClusterCommand command)
      throws InterruptedException {
    Map<String, User> updatedUsers = new HashMap<>(users);
    updatedUsers.put(user.getName(), user);
    if (updatedUsers.values().stream()
        .noneMatch(other -> other.getRole() == User.Role.ADMIN && !other.getRevoked())) {
      throw new ApiException(
          ErrorCode.INVALID_STATE,
          "user " + user.getName() + " has the last admin token; create another one first");
    }
    command.commitRecord(LogRecord.newBuilder().setUserSaved(user));
    return describeToken(user);
  }

  private static TokenInfo describeToken(User user) {
    Quota quota =
        new Quota(
            user.getMaxSlots() > 0 ? user.getMaxSlots() : null,
            user.getMaxStoredBytes() > 0 ? user.getMaxStoredBytes() : null);
    return new TokenInfo(
        user.getName(),
        UserRole.valueOf(user.getRole().name()),
        user.getRevoked(),
        quota.slots() == null && quota.storageBytes() == null ? null : quota);
  }
}
