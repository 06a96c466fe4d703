package wulan.faults.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Call;
import wulan.faults.history.Document;
import wulan.faults.history.Event;
import wulan.faults.history.Event.CopyScan;
import wulan.faults.history.Event.Facets;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.Refresh;
import wulan.faults.history.Event.Search;
import wulan.faults.history.Event.ShardCounts;
import wulan.faults.history.Event.Write;
import wulan.faults.history.History;
import wulan.faults.history.Key;

/** Checks the writes, gets, searches and final copies of a history (P1, P2, P4 and P5). */
final class DocumentCheck {
  private final History history;
  private final List<Violation> violations;
  private final Map<Integer, Map<Key, KeyCheck>> checksByGroup = new TreeMap<>();

  /** The latest start among the successful refreshes that had ended by a time. */
  private final TreeMap<Long, Long> refreshStartsByEnd = new TreeMap<>();

  DocumentCheck(History history, List<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkDocuments() {
    checkKeys();
    history.select(Refresh.class).stream()
        .filter(Refresh::succeeded)
        .map(Refresh::call)
        .sorted(Comparator.comparingLong(Call::endMicros))
        .forEach(
            call ->
                refreshStartsByEnd.put(
                    call.endMicros(),
                    Math.max(call.startMicros(), getRefreshStart(Long.MAX_VALUE))));
    history.select(Search.class).stream()
        .filter(search -> search.call().status() == 200)
        .forEach(this::checkSearch);
    checkCopies();
  }

  private void checkKeys() {
    Map<Key, List<Event>> operations = new LinkedHashMap<>();
    Map<Key, List<Observation>> hits = new HashMap<>();
    for (Event event : history.events()) {
      if (event instanceof Write write) {
        operations.computeIfAbsent(write.key(), _ -> new ArrayList<>()).add(write);
      } else if (event instanceof Get get) {
        operations.computeIfAbsent(get.key(), _ -> new ArrayList<>()).add(get);
      }
      List<Document> documents =
          event instanceof Search search
              ? search.hits()
              : event instanceof CopyScan scan ? scan.documents() : List.of();
      for (Document document : documents) {
        operations.computeIfAbsent(document.key(), _ -> new ArrayList<>());
        hits.computeIfAbsent(document.key(), _ -> new ArrayList<>())
            .add(new Observation(event.call(), document));
      }
    }
    operations.forEach(
        (key, events) ->
            checksByGroup
                .computeIfAbsent(key.group(), _ -> new LinkedHashMap<>())
                .put(
                    key, new KeyCheck(key, events, hits.getOrDefault(key, List.of()), violations)));
  }

  private void checkSearch(Search search) {
    ShardCounts shards = search.shards();
    if (shards.total() != shards.expectedTotal()
        || shards.successful() + shards.failed() != shards.total()
        || (shards.failed() > 0 && shards.reasonCount() == 0)) {
      violations.add(
          Violation.of(Rule.SHARD_ACCOUNTING, "_shards does not account for every shard", search));
    }
    Map<Key, Document> hits = indexByKey(search.hits());
    if (hits.size() != search.hits().size()
        || (search.succeeded() && search.totalHits() != hits.size())
        || hits.keySet().stream().anyMatch(key -> key.group() != search.group())) {
      violations.add(
          Violation.of(
              Rule.WRONG_CONTENT,
              "a hit is repeated, does not match, or is missing from hits.total",
              search));
    }
    Facets hitFacets =
        new Facets(hits.size(), hits.values().stream().mapToLong(Document::writeId).sum());
    if (search.succeeded() && search.facets() != null && !search.facets().equals(hitFacets)) {
      violations.add(Violation.of(Rule.WRONG_CONTENT, "the hits amount to " + hitFacets, search));
    }
    checkHits(search.call(), search.group(), hits, search.succeeded());
  }

  private void checkHits(Call call, int group, Map<Key, Document> hits, boolean complete) {
    long refreshStartMicros = getRefreshStart(call.startMicros());
    checksByGroup
        .getOrDefault(group, Map.of())
        .forEach(
            (key, check) -> {
              if (complete || hits.containsKey(key)) {
                check.checkSearch(call, refreshStartMicros, hits.get(key));
              }
            });
  }

  /** Compares the copies of each shard, then checks the union of the shards as one search. */
  private void checkCopies() {
    List<CopyScan> scans = history.select(CopyScan.class);
    if (scans.isEmpty()) {
      return;
    }
    Map<Integer, CopyScan> firstScans = new TreeMap<>();
    for (CopyScan scan : scans) {
      CopyScan first = firstScans.computeIfAbsent(scan.shardNumber(), _ -> scan);
      if (!first.documents().equals(scan.documents())) {
        violations.add(
            Violation.of(
                Rule.DIVERGENT_COPIES,
                "the copies of shard " + scan.shardNumber() + " differ",
                describeDifference(first, scan),
                describeDifference(scan, first)));
      }
    }
    Map<Key, Document> documents =
        indexByKey(
            firstScans.values().stream().flatMap(scan -> scan.documents().stream()).toList());
    Call first = scans.getFirst().call();
    Call allScans =
        new Call(first.node(), first.startMicros(), first.startMicros(), Long.MAX_VALUE, 200, "");
    checksByGroup.keySet().forEach(group -> checkHits(allScans, group, documents, true));
  }

  private static String describeDifference(CopyScan scan, CopyScan other) {
    Set<Document> otherDocuments = new HashSet<>(other.documents());
    return scan.documents().size()
        + " documents on "
        + scan.nodeName()
        + "; only there: "
        + scan.documents().stream()
            .filter(document -> !otherDocuments.contains(document))
            .limit(5)
            .toList();
  }

  private long getRefreshStart(long searchStartMicros) {
    Map.Entry<Long, Long> entry = refreshStartsByEnd.lowerEntry(searchStartMicros);
    return entry == null ? -1 : entry.getValue();
  }

  private static Map<Key, Document> indexByKey(List<Document> documents) {
    return documents.stream()
        .collect(Collectors.toMap(Document::key, document -> document, (first, _) -> first));
  }
}
