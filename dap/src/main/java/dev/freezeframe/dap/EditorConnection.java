package dev.freezeframe.dap;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.client.text.TerminalText;
import java.util.List;
import org.eclipse.lsp4j.debug.InvalidatedAreas;
import org.eclipse.lsp4j.debug.InvalidatedEventArguments;
import org.eclipse.lsp4j.debug.OutputEventArguments;
import org.eclipse.lsp4j.debug.OutputEventArgumentsCategory;
import org.eclipse.lsp4j.debug.services.IDebugProtocolClient;
import org.jspecify.annotations.Nullable;

/** Sends events to the editor. */
final class EditorConnection {
  private volatile @Nullable IDebugProtocolClient client;

  /** The launcher creates the proxy only after it has been given the adapter. */
  void setClient(IDebugProtocolClient client) {
    this.client = client;
  }

  IDebugProtocolClient getClient() {
    return requireNonNull(client);
  }

  /** Prints to the debug console, which interprets escape sequences like a terminal. */
  void printLines(List<String> lines) {
    OutputEventArguments event = new OutputEventArguments();
    event.setCategory(OutputEventArgumentsCategory.CONSOLE);
    event.setOutput(TerminalText.renderLines(lines, /* showsColors= */ false) + "\n");
    getClient().output(event);
  }

  /** Makes the editor request its stack frames again. */
  void invalidateFrames() {
    InvalidatedEventArguments event = new InvalidatedEventArguments();
    event.setAreas(new String[] {InvalidatedAreas.STACKS});
    getClient().invalidated(event);
  }
}
