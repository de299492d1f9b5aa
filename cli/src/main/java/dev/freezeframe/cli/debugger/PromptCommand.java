package dev.freezeframe.cli.debugger;

import java.io.IOException;
import java.util.List;

/**
 * One command of the prompt.
 *
 * @param names the name and its aliases; each is one word, or "info" and one word
 * @param parameters the synopsis of the arguments, from which completion is derived too
 */
record PromptCommand(List<String> names, String parameters, String description, Action action) {
  /** The effect of a command. */
  interface Action {
    void executeCommand(PromptArguments arguments) throws IOException, InterruptedException;
  }

  /** Creates a command from a comma-separated list of names. */
  static PromptCommand of(String names, String parameters, String description, Action action) {
    return new PromptCommand(List.of(names.split(", ")), parameters, description, action);
  }

  void executeCommand(String argumentText) throws IOException, InterruptedException {
    PromptArguments arguments =
        new PromptArguments(argumentText, (names.getFirst() + " " + parameters).strip());
    if (parameters.isEmpty() && !argumentText.isEmpty()) {
      throw arguments.createUsageError();
    }
    action.executeCommand(arguments);
  }
}
