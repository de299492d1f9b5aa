package dev.freezeframe.cli.inspect;

import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe messages}. */
@Command(description = "List the messages in flight on a channel.")
public final class MessagesCommand extends RunScopedCommand {
  @Parameters(index = "1", paramLabel = "SENDER", description = "The sending task.")
  String sender = "";

  @Parameters(index = "2", paramLabel = "RECEIVER", description = "The receiving task.")
  String receiver = "";

  @Option(
      names = "--after",
      paramLabel = "SEQUENCE",
      description = "Only messages with a higher sequence number.")
  long afterSequence;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List at most N messages. Default: all.")
  int limit = Integer.MAX_VALUE;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    MessagePage messages = readPages(new InspectionClient(client.getConnection()));
    output.printResult(messages, () -> Tables.formatMessages(messages));
    return ExitCode.SUCCESS;
  }

  /** Later pages name the epoch of the first, so the result never mixes two cuts. */
  private MessagePage readPages(InspectionClient inspection) {
    List<MessageInfo> messages = new ArrayList<>();
    Set<UnavailablePart> unavailable = new LinkedHashSet<>();
    boolean complete = true;
    MessagePage page = readPage(inspection, afterSequence, limit, null);
    while (true) {
      messages.addAll(page.messages());
      unavailable.addAll(page.unavailable());
      complete &= page.complete();
      // A running sender can append faster than pages are read.
      if (page.nextAfter() == null || page.live() || messages.size() >= limit) {
        return new MessagePage(
            page.epoch(),
            complete,
            page.live(),
            messages,
            page.nextAfter(),
            List.copyOf(unavailable));
      }
      page = readPage(inspection, page.nextAfter(), limit - messages.size(), page.epoch());
    }
  }

  private MessagePage readPage(
      InspectionClient inspection, long after, int remainingCount, @Nullable Long epoch) {
    return inspection.listMessages(
        run, sender, receiver, after, Math.min(remainingCount, MessagePage.MAX_LIMIT), epoch);
  }
}
