package dev.freezeframe.coordinator.inspection;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.coordinator.inspection.MessageFetcher.PageSize;
import dev.freezeframe.coordinator.reuse.BundleReader;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Streams a whole cut as JSON, holding only a bounded number of messages at a time. */
final class SnapshotWriter {
  /** Most queues are short, so their only page is fetched ahead, many channels at once. */
  private static final PageSize FIRST_PAGE_SIZE = new PageSize(256, 64 << 10);

  private static final int MAX_CONCURRENT_PAGES = 32;

  private record ChannelStart(ChannelState channel, MessagePage firstPage) {}

  private final RunCut cut;
  private final MessageFetcher messages;
  private final JsonGenerator json;
  private final Set<UnavailablePart> unavailable = new LinkedHashSet<>();

  SnapshotWriter(RunCut cut, MessageFetcher messages, JsonGenerator json) {
    this.cut = cut;
    this.messages = messages;
    this.json = json;
  }

  /** Writes all of the document except its end, which {@link #writeEnd} adds. */
  void writeBody(Set<Integer> tasks, BundleReader bundles) throws IOException {
    unavailable.addAll(cut.listUnavailableParts(tasks));
    json.writeStartObject();
    json.writeNumberField("epoch", cut.getEpoch().value());
    json.writeArrayFieldStart("tasks");
    TaskInspections inspections = new TaskInspections(cut, bundles);
    for (int task : tasks) {
      TaskInspection inspection = inspections.describeTask(task);
      if (!inspection.complete() && cut.findEndpoint(task).isPresent()) {
        unavailable.add(cut.describeUnavailablePart(task, RunCut.PART_UNREADABLE));
      }
      json.writeObject(inspection);
    }
    json.writeEndArray();
    json.writeArrayFieldStart("channels");
    for (Iterator<ChannelStart> starts = fetchFirstPages(tasks); starts.hasNext(); ) {
      writeChannel(starts.next());
    }
    json.writeEndArray();
  }

  void writeEnd() throws IOException {
    json.writeObjectField("unavailable", unavailable);
    json.writeBooleanField("complete", unavailable.isEmpty());
    json.writeEndObject();
  }

  private Iterator<ChannelStart> fetchFirstPages(Set<Integer> tasks) {
    return ChannelTable.listChannels(cut.run().graph(), tasks).stream()
        .map(new ChannelTable(cut)::getChannel)
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_PAGES,
                channel ->
                    new ChannelStart(channel, messages.fetchPage(channel, 0, FIRST_PAGE_SIZE))))
        .iterator();
  }

  private void writeChannel(ChannelStart start) throws IOException {
    json.writeStartObject();
    JsonNode counters = Json.getMapper().valueToTree(start.channel().toInfo(cut));
    for (Map.Entry<String, JsonNode> field : counters.properties()) {
      json.writeObjectField(field.getKey(), field.getValue());
    }
    json.writeArrayFieldStart("messages");
    Long nextAfter = writePage(start.firstPage());
    while (nextAfter != null) {
      nextAfter =
          writePage(
              messages.fetchPage(
                  start.channel(), nextAfter, PageSize.ofCount(MessagePage.MAX_LIMIT)));
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private @Nullable Long writePage(MessagePage page) throws IOException {
    unavailable.addAll(page.unavailable());
    for (MessageInfo message : page.messages()) {
      json.writeObject(message);
    }
    return page.nextAfter();
  }
}
