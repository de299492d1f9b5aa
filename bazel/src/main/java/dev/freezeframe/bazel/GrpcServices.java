package dev.freezeframe.bazel;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.freezeframe.bazel.wire.ByteStreams;
import dev.freezeframe.bazel.wire.Reapi;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The table of gRPC methods. Each call is authenticated, and handled on a virtual thread. */
final class GrpcServices {
  static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  static final Metadata.Key<byte[]> REQUEST_METADATA =
      Metadata.Key.of(
          "build.bazel.remote.execution.v2.requestmetadata-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private static final String BEARER_PREFIX = "Bearer ";

  /** Leaves parsing to the handler's thread, where a malformed request gets a clear status. */
  private static final MethodDescriptor.Marshaller<byte[]> BYTE_MARSHALLER =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
          return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream stream) {
          try {
            return stream.readAllBytes();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  /** Serves a call, which ends with OK when this returns. */
  interface Handler<Q, R extends MessageLite> {
    void handleCall(GrpcCall<Q, R> call) throws IOException, InterruptedException;
  }

  /** Returns the session of a bearer token, or throws the status that refuses it. */
  interface Authenticator {
    Session authenticateToken(String token) throws IOException;
  }

  private final Authenticator authenticator;
  private final Map<String, ServerServiceDefinition.Builder> servicesByName = new HashMap<>();

  GrpcServices(Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  /** Returns the method that is called {@code name} in one of the protocol's services. */
  static MethodDescriptor<byte[], byte[]> describeMethod(String name) {
    var method =
        Stream.of(Reapi.getDescriptor(), ByteStreams.getDescriptor())
            .flatMap(file -> file.getServices().stream())
            .flatMap(service -> service.getMethods().stream())
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    MethodDescriptor.MethodType type = MethodDescriptor.MethodType.UNARY;
    if (method.isServerStreaming()) {
      type = MethodDescriptor.MethodType.SERVER_STREAMING;
    } else if (method.isClientStreaming()) {
      type = MethodDescriptor.MethodType.CLIENT_STREAMING;
    }
    return MethodDescriptor.newBuilder(BYTE_MARSHALLER, BYTE_MARSHALLER)
        .setFullMethodName(
            MethodDescriptor.generateFullMethodName(method.getService().getFullName(), name))
        .setType(type)
        .build();
  }

  <Q, R extends MessageLite> void addMethod(String name, Parser<Q> parser, Handler<Q, R> handler) {
    MethodDescriptor<byte[], byte[]> method = describeMethod(name);
    servicesByName
        .computeIfAbsent(requireNonNull(method.getServiceName()), ServerServiceDefinition::builder)
        .addMethod(
            method,
            (call, headers) -> {
              GrpcCall.Events events = new GrpcCall.Events();
              Thread.startVirtualThread(
                  () -> {
                    Status status = Status.OK;
                    try {
                      Session session = authenticator.authenticateToken(getToken(headers));
                      handler.handleCall(
                          new GrpcCall<>(call, events, parser, parseMetadata(headers), session));
                    } catch (IOException | InterruptedException | RuntimeException e) {
                      status = Statuses.translateFailure(e);
                    }
                    // Otherwise this could overtake the transport's own status for the call.
                    if (!events.isCancelled()) {
                      call.close(status, new Metadata());
                    }
                  });
              return events;
            });
  }

  List<ServerServiceDefinition> listServices() {
    return servicesByName.values().stream().map(ServerServiceDefinition.Builder::build).toList();
  }

  /** Takes the last header, because a client's configuration may add one for another server. */
  private static String getToken(Metadata headers) {
    String header = headers.get(AUTHORIZATION);
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw Status.UNAUTHENTICATED
          .withDescription("the header \"authorization: Bearer TOKEN\" is required")
          .asRuntimeException();
    }
    return header.substring(BEARER_PREFIX.length()).strip();
  }

  private static Reapi.RequestMetadata parseMetadata(Metadata headers) {
    byte[] header = headers.get(REQUEST_METADATA);
    try {
      return header == null
          ? Reapi.RequestMetadata.getDefaultInstance()
          : Reapi.RequestMetadata.parseFrom(header);
    } catch (InvalidProtocolBufferException e) {
      throw Statuses.createInvalidArgument("the RequestMetadata is malformed: " + e.getMessage());
    }
  }
}
