package dev.freezeframe.client.toolchain;

import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.LocalTools;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Toolchain;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The programs that commands start, and their parts on this machine. Thread-safe. */
public final class LocalPrograms {
  private final Optional<String> searchPath;
  private final LocalTools localTools;
  private final List<Path> roots;
  private final Map<String, List<String>> namesByProgram = new ConcurrentHashMap<>();

  /** Every command runs in {@code workspace} with {@code environment}. */
  public LocalPrograms(
      BuildWorkspace workspace, Map<String, String> environment, DigestSource digests) {
    this.searchPath = Optional.ofNullable(environment.get("PATH"));
    this.localTools = new LocalTools(searchPath, digests);
    this.roots = workspace.getRootsList().stream().map(root -> Path.of(root.getPath())).toList();
  }

  /** Queries and hashes the programs of {@code command}, so that later calls need not. */
  public void prefetchPrograms(String command) {
    for (String program : CommandPrograms.listPrograms(command)) {
      var _ = describeFiles(listNames(program));
    }
  }

  Optional<String> getSearchPath() {
    return searchPath;
  }

  Toolchain describeFiles(List<String> names) {
    return localTools.describeFiles(names);
  }

  /** Returns {@code program} and its parts, except those in the uploaded directories. */
  List<String> listNames(String program) {
    return namesByProgram.computeIfAbsent(
        program, _ -> isUploaded(program) ? List.of() : listNamesWithParts(program));
  }

  private List<String> listNamesWithParts(String program) {
    List<String> names = new ArrayList<>(List.of(program));
    localTools
        .findFile(program)
        .ifPresent(file -> names.addAll(CompilerParts.listParts(program, file, searchPath)));
    names.removeIf(this::isUploaded);
    return names;
  }

  /** Such a file is the same for every worker, whatever it has at that path itself. */
  private boolean isUploaded(String name) {
    return Stream.concat(Stream.of(Path.of(name)), localTools.findFile(name).stream())
        .anyMatch(file -> roots.stream().anyMatch(file::startsWith));
  }
}
