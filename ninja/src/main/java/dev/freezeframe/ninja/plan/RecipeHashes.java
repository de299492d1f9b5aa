package dev.freezeframe.ninja.plan;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.NinjaEdge;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Identifies the action of each edge, apart from the files that it reads. Thread-safe. */
public final class RecipeHashes {
  /** Includes the labels, so that no build mixes the outputs of two compilers. */
  private final String optionText;

  private final Map<Integer, ByteString> hashesByEdge = new ConcurrentHashMap<>();

  public RecipeHashes(BuildOptions options) {
    this.optionText = options.createTaskKey();
  }

  public ByteString getHash(BuildEdge edge) {
    return hashesByEdge.computeIfAbsent(edge.index(), _ -> computeHash(edge));
  }

  /** As in Ninja, the command of a generator may change. */
  private static String formatCommand(BuildEdge edge) {
    NinjaEdge statement = edge.statement();
    return !edge.isGenerator()
        ? statement.getCommand() + "\0\0" + statement.expandVariable("rspfile_content")
        : "\0\0";
  }

  private ByteString computeHash(BuildEdge edge) {
    String text =
        String.join(
            "\0\0",
            formatCommand(edge),
            optionText,
            String.join("\0", edge.inputs()),
            String.join("\0", edge.outputs()));
    return Digests.computeDigest(ByteString.copyFromUtf8(text)).getSha256();
  }
}
