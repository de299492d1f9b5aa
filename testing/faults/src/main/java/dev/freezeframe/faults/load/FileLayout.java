package dev.freezeframe.faults.load;

import dev.freezeframe.faults.history.RunKind;
import dev.freezeframe.faults.history.TaskSpec;

/** Where the task program finds its files, relative to its working directory. */
enum FileLayout {
  WORKFLOW("out/", "out/", ""),
  NINJA("", "../include/", "generated/"),
  BAZEL("bazel-out/k8-fastbuild/bin/", "", "");

  final String outputPrefix;
  final String sourcePrefix;

  /** Precedes the stamp in the path of an output's undeclared copy. Empty if there is no copy. */
  final String copyPrefix;

  FileLayout(String outputPrefix, String sourcePrefix, String copyPrefix) {
    this.outputPrefix = outputPrefix;
    this.sourcePrefix = sourcePrefix;
    this.copyPrefix = copyPrefix;
  }

  static FileLayout forKind(RunKind kind) {
    return switch (kind) {
      case WORKFLOW, SPECULATIVE, GROWING -> WORKFLOW;
      case NINJA -> NINJA;
      case BAZEL -> BAZEL;
    };
  }

  /** Returns the ID by which the cluster knows {@code task}. */
  String getTaskId(String task) {
    return this == BAZEL ? "//:" + task + "/" + BazelClient.MNEMONIC + "/" + task : task;
  }

  /** Returns the path of a source, or of a task's declared output. */
  String getPath(String producer) {
    return (TaskSpec.isSource(producer) ? sourcePrefix : outputPrefix) + producer;
  }
}
