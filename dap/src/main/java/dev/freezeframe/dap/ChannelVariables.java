package dev.freezeframe.dap;

import static dev.freezeframe.dap.VariableReferences.createLeaf;

import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.text.InspectionText;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.eclipse.lsp4j.debug.Variable;

/** Presents a task's channels as variables whose children are the messages in flight. */
final class ChannelVariables {
  private static final int PAGE_SIZE = 100;

  private final InspectionClient inspection;
  private final String run;
  private final VariableReferences references;

  ChannelVariables(InspectionClient inspection, String run, VariableReferences references) {
    this.inspection = inspection;
    this.run = run;
    this.references = references;
  }

  List<Variable> listChannels(String task) {
    ChannelList list = inspection.listChannels(run, task);
    List<Variable> variables = listUnavailableParts(list.unavailable());
    for (ChannelInfo channel : list.channels()) {
      String name = channel.sender() + " -> " + channel.receiver();
      String summary =
          "%s in flight, %s sent, %s received"
              .formatted(
                  Objects.toString(channel.inFlight(), "?"),
                  Objects.toString(channel.sent(), "?"),
                  Objects.toString(channel.received(), "?"));
      variables.add(
          references.createParent(name, summary, () -> listMessages(channel, 0, list.epoch())));
    }
    return variables;
  }

  private List<Variable> listMessages(ChannelInfo channel, long afterSequence, long epoch) {
    MessagePage page =
        inspection.listMessages(
            run, channel.sender(), channel.receiver(), afterSequence, PAGE_SIZE, epoch);
    List<Variable> variables = listUnavailableParts(page.unavailable());
    for (MessageInfo message : page.messages()) {
      variables.add(
          createLeaf(Long.toString(message.sequence()), InspectionText.formatPayload(message)));
    }
    Long nextAfter = page.nextAfter();
    if (nextAfter != null) {
      variables.add(
          references.createParent(
              "more", "after " + nextAfter, () -> listMessages(channel, nextAfter, epoch)));
    }
    return variables;
  }

  private static List<Variable> listUnavailableParts(List<UnavailablePart> parts) {
    List<Variable> variables = new ArrayList<>();
    parts.forEach(
        part ->
            variables.add(createLeaf("unavailable", InspectionText.formatUnavailablePart(part))));
    return variables;
  }
}
