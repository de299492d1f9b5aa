package dev.freezeframe.transport.rpc;

import dev.freezeframe.protocol.Toolchain;
import dev.freezeframe.protocol.ToolchainQuery;
import dev.freezeframe.transport.NodeRole;

/** The method with which a coordinator learns the versions of a worker's programs. */
public final class ToolchainMethods {
  public static final RpcMethod<ToolchainQuery, Toolchain> DESCRIBE_TOOLCHAIN =
      RpcMethod.of(
          "toolchain.describe", ToolchainQuery.parser(), Toolchain.parser(), NodeRole.COORDINATOR);

  private ToolchainMethods() {}
}
