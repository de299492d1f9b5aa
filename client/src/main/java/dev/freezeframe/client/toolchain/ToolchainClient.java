package dev.freezeframe.client.toolchain;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.protocol.ToolchainQuery;
import dev.freezeframe.protocol.ToolchainSurvey;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Asks the workers with {@code labels} for the files that a task with {@code environment} finds.
 */
public record ToolchainClient(
    ClusterConnection connection, Map<String, String> environment, Map<String, String> labels) {
  private static final Duration SERVER_WAIT = Duration.ofSeconds(60);

  public ToolchainSurvey surveyWorkers(Collection<String> names) {
    ToolchainQuery.Builder query =
        ToolchainQuery.newBuilder().addAllNames(names).putAllLabels(labels);
    Optional.ofNullable(environment.get("PATH")).ifPresent(query::setSearchPath);
    ApiCall call =
        ApiCall.post("/v1/toolchains")
            .withBody(MediaTypes.PROTOBUF, query.build().toByteArray())
            .withServerWait(SERVER_WAIT);
    try {
      return ToolchainSurvey.parseFrom(connection.send(call));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("the coordinator's reply is not a ToolchainSurvey", e);
    }
  }

  /** Returns the digests of {@code name}, with an empty one for the workers that gave none. */
  public static Set<ByteString> listVersions(ToolchainSurvey survey, String name) {
    return survey.getGroupsList().stream()
        .map(group -> group.getToolchain().getDigestsOrDefault(name, ByteString.EMPTY))
        .collect(Collectors.toSet());
  }
}
