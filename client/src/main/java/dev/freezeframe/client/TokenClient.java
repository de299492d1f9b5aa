package dev.freezeframe.client;

import dev.freezeframe.api.cluster.Quota;
import dev.freezeframe.api.cluster.TokenInfo;
import dev.freezeframe.api.cluster.TokenList;
import dev.freezeframe.api.cluster.TokenRequest;
import dev.freezeframe.api.cluster.Tokens;
import dev.freezeframe.api.cluster.UserRole;

/** Manages user tokens, which takes the admin role. Methods throw {@link ClientException}. */
public final class TokenClient {
  private final ClusterConnection connection;

  public TokenClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /**
   * Returns a new token for the user {@code name}. The cluster receives only its hash.
   *
   * @param replace whether the user's unrevoked token, if there is one, may be replaced
   */
  public String createToken(String name, UserRole role, boolean replace) {
    String token = Tokens.generateToken();
    registerToken(name, role, token, replace);
    return token;
  }

  /**
   * Like {@link #createToken}, for a caller that needs the token even if the outcome is unknown.
   */
  public void registerToken(String name, UserRole role, String token, boolean replace) {
    connection.send(
        ApiCall.put("/v1/tokens/{name}", name)
            .withCommandId()
            .withJson(new TokenRequest(role, Tokens.hashToken(token), replace)));
  }

  /** Replaces both limits of the user {@code name}. */
  public TokenInfo setQuota(String name, Quota quota) {
    return connection.send(
        ApiCall.put("/v1/tokens/{name}/quota", name).withCommandId().withJson(quota),
        TokenInfo.class);
  }

  public TokenList listTokens() {
    return connection.send(ApiCall.get("/v1/tokens"), TokenList.class);
  }

  public TokenInfo revokeToken(String name) {
    return connection.send(
        ApiCall.delete("/v1/tokens/{name}", name).withCommandId(), TokenInfo.class);
  }

  /** Describes the client's own token. Every role may do this. */
  public TokenInfo getOwnToken() {
    return connection.send(ApiCall.get("/v1/user"), TokenInfo.class);
  }
}
