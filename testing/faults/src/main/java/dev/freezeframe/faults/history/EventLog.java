package dev.freezeframe.faults.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.freezeframe.api.Json;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.DiskLoss;
import dev.freezeframe.faults.history.Event.Drain;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.RunListing;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The driver's record, with one JSON document per line. Thread-safe. */
public final class EventLog implements AutoCloseable {
  static final String FILE_NAME = "driver.jsonl";
  private static final ObjectMapper MAPPER = createMapper();

  private final BufferedWriter writer;

  /** Creates the log in a prepared record directory that has none yet. */
  public EventLog(Path recordDirectory) throws IOException {
    ClockAnchor.readAnchor(recordDirectory);
    writer =
        Files.newBufferedWriter(recordDirectory.resolve(FILE_NAME), StandardOpenOption.CREATE_NEW);
  }

  private static ObjectMapper createMapper() {
    ObjectMapper mapper = Json.getMapper().copy();
    mapper.registerSubtypes(
        Outage.class,
        Event.Slowdown.class,
        Event.HostLoad.class,
        Event.BlobCorruption.class,
        CoordinatorOutage.class,
        DiskLoss.class,
        Drain.class,
        RunListing.class);
    mapper.registerSubtypes(Event.OfRun.class.getPermittedSubclasses());
    mapper.registerSubtypes(Event.OfReuse.class.getPermittedSubclasses());
    mapper.registerSubtypes(Event.OfFrozenRestart.class.getPermittedSubclasses());
    return mapper;
  }

  static List<Event> readEvents(Path recordDirectory) throws IOException {
    try (MappingIterator<Event> events =
        MAPPER.readerFor(Event.class).readValues(recordDirectory.resolve(FILE_NAME).toFile())) {
      return events.readAll();
    }
  }

  public synchronized void appendEvent(Event event) {
    try {
      writer.append(MAPPER.writeValueAsString(event)).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
