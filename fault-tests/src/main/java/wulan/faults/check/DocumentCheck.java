package wulan.faults.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Call;
import wulan.faults.history.Document;
import wulan.faults.history.Event;
import wulan.faults.history.Event.CopyScan;
import wulan.faults.history.Event.Facets;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.PageStatus;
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

  /** The shard of each key that a copy scan returned. */
  private final Map<Key, Integer> shardsByKey = new HashMap<>();

  /** The latest start among the successful refreshes that had ended by a time. */
  private final TreeMap<Long, Long> refreshStartsByEnd = new TreeMap<>();

  DocumentCheck(History history, List<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkDocuments() {
    checkKeys();
    history.selectEvents(CopyScan.class).forEach(this::locateKeys);
    checkSequenceNumbers();
    history.selectEvents(Refresh.class).stream()
        .filter(Refresh::succeeded)
        .map(Refresh::call)
        .sorted(Comparator.comparingLong(Call::endMicros))
        .forEach(
            call ->
                refreshStartsByEnd.put(
                    call.endMicros(),
                    Math.max(call.startMicros(), getRefreshStart(Long.MAX_VALUE))));
    history.selectEvents(Search.class).stream()
        .filter(search -> search.call().status() == 200)
        .forEach(this::checkSearch);
    history.selectEvents(Search.class).stream()
        .filter(search -> search.call().status() != 200 && search.shards().total() > 0)
        .forEach(this::checkFailedSearch);
    history.selectEvents(CopyScan.class).forEach(this::checkScan);
    compareCopies();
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

  private void locateKeys(CopyScan scan) {
    for (Document document : scan.documents()) {
      int shardNumber = shardsByKey.computeIfAbsent(document.key(), _ -> scan.shardNumber());
      if (shardNumber != scan.shardNumber()) {
        violations.add(
            Violation.createViolation(
                Rule.WRONG_CONTENT,
                "a document is in shards " + shardNumber + " and " + scan.shardNumber(),
                document));
      }
    }
  }

  /** Two primaries that both acknowledge writes reuse sequence numbers, also on different keys. */
  private void checkSequenceNumbers() {
    record Position(long generation, int shardNumber, long seqNo) {}
    Map<Position, Write> writesByPosition = new HashMap<>();
    for (Write write : history.selectEvents(Write.class)) {
      Integer shardNumber = shardsByKey.get(write.key());
      if (shardNumber != null && write.revision() != null) {
        Write other =
            writesByPosition.put(
                new Position(write.revision().generation(), shardNumber, write.revision().seqNo()),
                write);
        if (other != null) {
          violations.add(
              Violation.createViolation(
                  Rule.LOST_WRITE,
                  "two writes to shard " + shardNumber + " have one sequence number",
                  other,
                  write));
        }
      }
    }
  }

  private void checkFailedSearch(Search search) {
    ShardCounts shards = search.shards();
    if (shards.total() != shards.expectedTotal()
        || shards.failed() == 0
        || shards.successful() + shards.failed() != shards.total()) {
      violations.add(
          Violation.createViolation(
              Rule.SHARD_ACCOUNTING, "error._shards does not account for every shard", search));
    }
  }

  private void checkSearch(Search search) {
    ShardCounts shards = search.shards();
    // A shard that fails in the second round of a terms aggregation keeps its hits.
    boolean hasHitOfFailedShard =
        search.facets() == null
            && search.hits().stream()
                .map(hit -> shardsByKey.get(hit.key()))
                .filter(Objects::nonNull)
                .anyMatch(shards.failedShards()::contains);
    if (shards.total() != shards.expectedTotal()
        || shards.successful() + shards.failed() != shards.total()
        || shards.failed() != shards.failedShards().size()
        || (search.timedOut() && shards.failed() == 0)
        || hasHitOfFailedShard) {
      violations.add(
          Violation.createViolation(
              Rule.SHARD_ACCOUNTING, "_shards does not account for every shard", search));
    }
    if (search.requiresAllShards() && !search.succeeded()) {
      violations.add(
          Violation.createViolation(
              Rule.SHARD_ACCOUNTING,
              "a search that allows no partial results lacks a shard",
              search));
    }
    Map<Key, Document> hits = indexByKey(search.hits());
    if (hits.size() != search.hits().size()
        || search.totalHits() != hits.size()
        || hits.keySet().stream().anyMatch(key -> key.group() != search.group())) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_CONTENT,
              "a hit is repeated, does not match, or is missing from hits.total",
              search));
    }
    checkPages(search);
    checkOrder(search);
    Facets hitFacets =
        new Facets(hits.size(), hits.values().stream().mapToLong(Document::writeId).sum());
    if (search.succeeded() && search.facets() != null && !search.facets().equals(hitFacets)) {
      violations.add(
          Violation.createViolation(Rule.WRONG_CONTENT, "the hits amount to " + hitFacets, search));
    }
    checkHits(
        search.call(),
        search.group(),
        hits,
        key ->
            search.succeeded()
                || (shardsByKey.containsKey(key)
                    && !shards.failedShards().contains(shardsByKey.get(key))));
  }

  /** A scroll or a point in time fails instead of returning a partial page. */
  private void checkPages(Search search) {
    int shardCount = search.shards().expectedTotal();
    PageStatus expected =
        new PageStatus(new ShardCounts(shardCount, shardCount, shardCount, 0, Set.of()), false);
    if (!search.pages().stream().allMatch(expected::equals)) {
      violations.add(
          Violation.createViolation(
              Rule.SHARD_ACCOUNTING, "a page lacks a shard or has timed out", search));
    }
  }

  private void checkOrder(Search search) {
    List<Double> writeIds = search.hits().stream().map(hit -> (double) hit.writeId()).toList();
    boolean isSortedByWriteId = search.kind() != null && search.kind().isSortedByWriteId();
    if (search.sortValues().contains(Search.MISSING_SORT_VALUE)
        || (isSortedByWriteId && !search.sortValues().equals(writeIds))) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_CONTENT, "sortValues are not those of the requested sort", search));
    }
    if (!search.sortValues().equals(search.sortValues().stream().sorted().toList().reversed())) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_CONTENT, "sortValues are not in descending order", search));
    }
  }

  /** {@code isCovered} selects the keys whose absence from {@code hits} needs an explanation. */
  private void checkHits(Call call, int group, Map<Key, Document> hits, Predicate<Key> isCovered) {
    long refreshStartMicros = getRefreshStart(call.startMicros());
    checksByGroup
        .getOrDefault(group, Map.of())
        .forEach(
            (key, check) -> {
              if (hits.containsKey(key) || isCovered.test(key)) {
                check.checkSearch(call, refreshStartMicros, hits.get(key));
              }
            });
  }

  /**
   * Checks a scan as a search of its shard. A key that no scan returned may belong to any shard.
   */
  private void checkScan(CopyScan scan) {
    Map<Key, Document> documents = indexByKey(scan.documents());
    if (documents.size() != scan.documents().size()) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_CONTENT,
              "shard "
                  + scan.shardNumber()
                  + " on "
                  + scan.nodeName()
                  + " has two documents with one ID"));
    }
    for (int group : checksByGroup.keySet()) {
      checkHits(
          scan.call(),
          group,
          documents,
          key -> shardsByKey.getOrDefault(key, scan.shardNumber()) == scan.shardNumber());
    }
  }

  private void compareCopies() {
    Map<Map.Entry<Integer, Integer>, CopyScan> firstScans = new HashMap<>();
    for (CopyScan scan : history.selectEvents(CopyScan.class)) {
      if (scan.superseded()) {
        continue;
      }
      CopyScan first =
          firstScans.computeIfAbsent(Map.entry(scan.round(), scan.shardNumber()), _ -> scan);
      if (!first.documents().equals(scan.documents())) {
        violations.add(
            Violation.createViolation(
                Rule.DIVERGENT_COPIES,
                "the copies of shard " + scan.shardNumber() + " differ",
                describeDifference(first, scan),
                describeDifference(scan, first)));
      }
    }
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
