package dev.freezeframe.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.benchmarks.run.ParallelCalls;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.faults.history.Event.CutReply;
import dev.freezeframe.faults.history.Event.PayloadRange;
import dev.freezeframe.faults.history.Event.QueueReply;
import dev.freezeframe.faults.history.EventLog;
import dev.freezeframe.faults.history.Stamp;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Reads and records the cuts of one run. */
public final class CutReader {
  private static final int QUEUES_PER_CUT = 3;

  private final InspectionClient inspection;
  private final EventLog log;
  private final String run;

  CutReader(Driver driver, String run) {
    this.inspection = new InspectionClient(driver.getClient().getConnection());
    this.log = driver.getLog();
    this.run = run;
  }

  /**
   * Records the counters and the longest queues. Returns the length of the longest queue that was
   * read in full, which a fault or another client's command can prevent.
   */
  public long recordCut() throws InterruptedException {
    try {
      ChannelList cut = inspection.listChannels(run, null);
      if (cut.live()) {
        return 0;
      }
      log.appendEvent(new CutReply(run, cut));
      List<ChannelInfo> longestQueues =
          cut.channels().stream()
              .filter(channel -> getQueueLength(channel) > 0)
              .sorted(Comparator.comparingLong(CutReader::getQueueLength).reversed())
              .limit(QUEUES_PER_CUT)
              .toList();
      return ParallelCalls.mapAll(
              longestQueues, QUEUES_PER_CUT, channel -> tryRecordQueue(cut.epoch(), channel))
          .stream()
          .reduce(0L, Math::max);
    } catch (ClientException e) {
      printFailure(e);
      return 0;
    }
  }

  /** Returns the queue's length, or 0 if it could not be read in full. */
  private long tryRecordQueue(long epoch, ChannelInfo channel) {
    try {
      return recordQueue(epoch, channel) ? getQueueLength(channel) : 0;
    } catch (ClientException e) {
      printFailure(e);
      return 0;
    }
  }

  private void printFailure(ClientException failure) {
    if (failure.getKind() != ClientException.Kind.STALE_EPOCH) {
      Driver.printProgress(run + ": cannot read the cut: " + failure.getMessage());
    }
  }

  private static long getQueueLength(ChannelInfo channel) {
    return Objects.requireNonNullElse(channel.inFlight(), 0L);
  }

  private boolean recordQueue(long epoch, ChannelInfo channel) {
    List<PayloadRange> ranges = new ArrayList<>();
    for (Long afterSequence = 0L; afterSequence != null; ) {
      MessagePage page =
          inspection.listMessages(
              run,
              channel.sender(),
              channel.receiver(),
              afterSequence,
              MessagePage.MAX_LIMIT,
              epoch);
      if (!page.complete()) {
        return false;
      }
      page.messages().forEach(message -> appendPayload(ranges, message));
      afterSequence = page.nextAfter();
    }
    log.appendEvent(new QueueReply(run, epoch, channel, ranges));
    return true;
  }

  private static void appendPayload(List<PayloadRange> ranges, MessageInfo message) {
    String[] fields =
        new String(Base64.getDecoder().decode(message.payloadBase64()), UTF_8).split(" ", 3);
    Stamp sender = Stamp.parse(fields[0]);
    long sequence = Long.parseLong(fields[1]);
    boolean isConsecutive =
        !ranges.isEmpty()
            && ranges.getLast().sender().equals(sender)
            && ranges.getLast().lastSequence() + 1 == sequence;
    long firstSequence = isConsecutive ? ranges.removeLast().firstSequence() : sequence;
    ranges.add(new PayloadRange(sender, firstSequence, sequence));
  }
}
