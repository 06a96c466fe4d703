package wulan.faults.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import wulan.faults.history.Event.Search;
import wulan.faults.history.Event.SearchKind;

/** The events of a recording, sorted by start time. The file format is one JSON object a line. */
public record History(List<Event> events) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public History {
    events =
        events.stream()
            .sorted(Comparator.comparingLong(event -> event.call().startMicros()))
            .toList();
  }

  public static History readHistory(Path file) throws IOException {
    try (MappingIterator<Event> iterator =
        MAPPER.readerFor(Event.class).readValues(file.toFile())) {
      return new History(iterator.readAll());
    }
  }

  public void writeHistory(Path file) throws IOException {
    try (SequenceWriter writer =
        MAPPER.writerFor(Event.class).withRootValueSeparator("\n").writeValues(file.toFile())) {
      writer.writeAll(events);
    }
  }

  public <T extends Event> List<T> selectEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the kinds of search that never succeeded with enough hits to show their order. */
  public Set<SearchKind> findMissingSearchKinds() {
    Set<SearchKind> kinds = EnumSet.allOf(SearchKind.class);
    for (Search search : selectEvents(Search.class)) {
      if (search.succeeded() && search.hits().size() > 1) {
        kinds.removeIf(kind -> search.kind() == null || search.kind() == kind);
      }
    }
    return kinds;
  }

  /** Returns the events that were sent to one of the base URLs {@code nodes}. */
  public History selectNodes(List<String> nodes) {
    return filterEvents(call -> nodes.contains(call.node()));
  }

  private History filterEvents(Predicate<Call> predicate) {
    return new History(events.stream().filter(event -> predicate.test(event.call())).toList());
  }

  /** Returns the events that started in {@code [fromMicros, toMicros)}. */
  public History sliceHistory(long fromMicros, long toMicros) {
    return filterEvents(call -> call.startMicros() >= fromMicros && call.startMicros() < toMicros);
  }
}
