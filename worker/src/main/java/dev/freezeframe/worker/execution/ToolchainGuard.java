package dev.freezeframe.worker.execution;

import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.LocalTools;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Toolchain;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.ToolchainMethods;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Compares this worker's programs with those that a Ninja build requires. Thread-safe. */
public final class ToolchainGuard {
  /** The attempt must run on another worker. */
  static final class MismatchException extends IOException {
    MismatchException(String message) {
      super(message);
    }
  }

  private final DigestSource digests;

  public ToolchainGuard(WorkerStorage storage) {
    this.digests = storage.getDigests();
  }

  public void registerMethods(RpcServer server) {
    server.registerMethod(
        ToolchainMethods.DESCRIBE_TOOLCHAIN,
        (_, query) ->
            createTools(query.hasSearchPath(), query.getSearchPath())
                .describeFiles(query.getNamesList()));
  }

  void checkToolchain(AttemptSpecification specification) throws IOException {
    Toolchain expected = specification.getToolchain();
    List<String> differences =
        createTools(expected.hasSearchPath(), expected.getSearchPath()).listDifferences(expected);
    if (!differences.isEmpty()) {
      throw new MismatchException(
          "the worker's toolchain is not the one with which the run was submitted: "
              + String.join(", ", differences));
    }
  }

  private LocalTools createTools(boolean hasSearchPath, String searchPath) {
    return new LocalTools(Optional.of(searchPath).filter(_ -> hasSearchPath), digests);
  }
}
