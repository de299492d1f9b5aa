package dev.freezeframe.client;

import dev.freezeframe.api.cluster.ForcedStart;
import dev.freezeframe.api.cluster.ReplicaAddress;
import dev.freezeframe.api.cluster.ReplicaEndpoints;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Replaces coordinator replicas, and overrides a replica's start-up wait. */
public record ReplicaClient(ClientConfig config) {
  private static final Duration CATCH_UP_WAIT = Duration.ofMinutes(10);
  private static final Duration ENDPOINT_TIMEOUT = Duration.ofSeconds(2);

  /** A replica without a leader asks the others for their tokens. */
  private static final Duration TOKEN_LOOKUP_WAIT = Duration.ofSeconds(10);

  /** Swaps a running {@code replacement} for a member, once it has copied the log. */
  public ReplicaEndpoints replaceReplica(String removedId, ReplicaAddress replacement)
      throws IOException {
    ApiCall call =
        ApiCall.post("/v1/replicas/{replica}/replace", removedId)
            .withJson(replacement)
            .withServerWait(CATCH_UP_WAIT);
    try (FreezeframeClient client = FreezeframeClient.connect(config)) {
      return client.getConnection().send(call, ReplicaEndpoints.class);
    }
  }

  /** Tries each endpoint in turn, since only that replica serves the request and none may lead. */
  public ForcedStart forceStart(String replicaId) throws IOException {
    ApiCall call =
        ApiCall.post("/v1/replicas/{replica}/force-start", replicaId)
            .withServerWait(TOKEN_LOOKUP_WAIT);
    List<String> failures = new ArrayList<>();
    for (URI endpoint : config.endpoints()) {
      try (var client =
          FreezeframeClient.connect(config.withEndpoints(List.of(endpoint)), ENDPOINT_TIMEOUT)) {
        return client.getConnection().send(call, ForcedStart.class);
      } catch (ClientException e) {
        if (e.getKind() == ClientException.Kind.UNAUTHORIZED) {
          throw e;
        }
        failures.add(e.getMessage());
      }
    }
    throw new ClientException(
        ClientException.Kind.UNREACHABLE,
        "no configured endpoint answers as \"" + replicaId + "\": " + String.join("; ", failures));
  }
}
