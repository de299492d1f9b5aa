package dev.freezeframe.ninja.manifest;

import java.util.Map;
import java.util.Set;

/** A rule, whose variables are expanded for each edge that uses it. */
record NinjaRule(String name, Map<String, Template> variables) {
  static final NinjaRule PHONY = new NinjaRule("phony", Map.of());

  static final Set<String> VARIABLE_NAMES =
      Set.of(
          "command",
          "depfile",
          "deps",
          "description",
          "dyndep",
          "generator",
          "msvc_deps_prefix",
          "pool",
          "restat",
          "rspfile",
          "rspfile_content");
}
