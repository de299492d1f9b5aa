package dev.freezeframe.coordinator.http;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.protocol.User;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Finds the user that a token belongs to. Thread-safe. */
public final class Authenticator {
  /** The user whose first token is in the configuration, until a replicated one replaces it. */
  public static final String INITIAL_USER = "admin";

  private record Index(
      Map<String, User> replicatedUsers,
      Map<String, User> usersByName,
      Map<String, User> usersByTokenHash) {}

  private final User initialUser;
  private final CoordinatorService service;
  private volatile Index index;

  public Authenticator(String adminTokenSha256, CoordinatorService service) {
    this.initialUser =
        User.newBuilder()
            .setName(INITIAL_USER)
            .setRole(User.Role.ADMIN)
            .setTokenSha256(ByteString.fromHex(adminTokenSha256))
            .build();
    this.service = service;
    this.index = createIndex(Map.of());
  }

  /** Returns the users in order of name, those with a revoked token included. */
  public Map<String, User> getUsers() {
    return getIndex().usersByName();
  }

  /** Returns whether the token that {@code user} was authenticated with is still valid. */
  public boolean isCurrent(User user) {
    return Objects.equals(user, getUsers().get(user.getName()));
  }

  /** Looks up a token's hash, so the time that this takes reveals nothing about valid tokens. */
  public Optional<User> findUser(String tokenHash) {
    return Optional.ofNullable(getIndex().usersByTokenHash().get(tokenHash));
  }

  /** Like {@link #findUser(String)}, with {@code replicatedUsers} for those that are applied. */
  Optional<User> findUser(String tokenHash, Map<String, User> replicatedUsers) {
    return Optional.ofNullable(createIndex(replicatedUsers).usersByTokenHash().get(tokenHash));
  }

  /**
   * Returns a test of whether the token of {@code user} has been revoked or replaced since this
   * call. A follower may not have applied the token's creation yet, which does not count.
   */
  BooleanSupplier watchRevocation(User user) {
    User initialState = getUsers().get(user.getName());
    return () -> {
      User state = getUsers().get(user.getName());
      return !Objects.equals(state, user) && !Objects.equals(state, initialState);
    };
  }

  private Index getIndex() {
    Map<String, User> replicatedUsers = service.getUsers();
    Index current = index;
    if (!current.replicatedUsers().equals(replicatedUsers)) {
      current = createIndex(replicatedUsers);
      index = current;
    }
    return current;
  }

  private Index createIndex(Map<String, User> replicatedUsers) {
    Map<String, User> usersByName = new TreeMap<>(replicatedUsers);
    usersByName.putIfAbsent(INITIAL_USER, initialUser);
    Map<String, User> usersByTokenHash = new HashMap<>();
    for (User user : usersByName.values()) {
      if (!user.getRevoked()) {
        usersByTokenHash.put(HexFormat.of().formatHex(user.getTokenSha256().toByteArray()), user);
      }
    }
    return new Index(replicatedUsers, Collections.unmodifiableMap(usersByName), usersByTokenHash);
  }
}
