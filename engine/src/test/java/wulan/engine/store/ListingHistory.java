package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.Bits;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;
import wulan.state.index.IndexMetadata;

/**
 * A seeded history of listings with large values, as a primary would log it, and the model of a
 * store that has applied a prefix of it. Thread-safe.
 */
final class ListingHistory {
  /** {@code description} is indexed; {@code photo} and {@code details.specs} are not. */
  static final String PROPERTIES =
      """
      {"title": {"type": "text"}, "price": {"type": "long"}, "description": {"type": "text"},
       "photo": {"type": "binary"}, "details": {"type": "object", "enabled": false}}""";

  static final IndexMetadata INDEX = TestIndices.createIndex(PROPERTIES);

  private static final int WORD_COUNT = 3000;

  private final Random random;
  private final int idCount;
  private final List<Operation> wholeOperations = new ArrayList<>();
  private final List<Operation> loggedOperations = new ArrayList<>();
  private final Map<String, Map<String, String>> membersById = new HashMap<>();
  private final Map<String, Operation> latestById = new HashMap<>();

  ListingHistory(long seed, int idCount) {
    random = new Random(seed);
    this.idCount = idCount;
  }

  /** Appends a mix of new listings, price edits, replaced values and deletes. */
  synchronized List<Operation> addOperations(int count) {
    return Stream.generate(this::addRandomOperation).limit(count).toList();
  }

  /** Replaces the members {@code keys} of a listing, or creates it. No keys delete it. */
  synchronized Operation addOperation(String id, String... keys) {
    String source = null;
    if (keys.length == 0) {
      membersById.remove(id);
    } else {
      Map<String, String> members = membersById.computeIfAbsent(id, _ -> new LinkedHashMap<>());
      List<String> changed =
          members.isEmpty()
              ? List.of("title", "description", "price", "photo", "details")
              : List.of(keys);
      changed.forEach(key -> members.put(key, createValue(key)));
      source =
          members.entrySet().stream()
              .map(member -> "\"" + member.getKey() + "\" : " + member.getValue())
              .collect(Collectors.joining(",\n", " {", "} "));
    }
    return addSource(id, source);
  }

  /** Appends a write of {@code source}, or a delete if that is null. */
  synchronized Operation addSource(String id, String source) {
    Operation whole = TestIndices.createOperation(INDEX, wholeOperations.size(), id, source);
    Operation previous = latestById.put(id, whole);
    Operation logged =
        previous == null || previous.isDelete() || whole.isDelete()
            ? whole
            : whole.withSource(
                whole
                    .getPartialSource()
                    .omitValuesOf(previous.getPartialSource().omitLargeValues((_, _) -> true)));
    wholeOperations.add(whole);
    loggedOperations.add(logged);
    return logged;
  }

  /** Returns the logged operations after {@code afterSeqNo}, of which many are patches. */
  synchronized List<Operation> listOperations(long afterSeqNo) {
    return List.copyOf(loggedOperations.subList((int) afterSeqNo + 1, loggedOperations.size()));
  }

  synchronized Operation getWholeOperation(long seqNo) {
    return wholeOperations.get((int) seqNo);
  }

  synchronized long getLastSeqNo() {
    return wholeOperations.size() - 1L;
  }

  /** Checks every document of {@code store}, which has applied exactly {@code seqNo}. */
  void verifyDocuments(ShardStore store, long seqNo) throws IOException {
    for (Operation expected : findLatest(seqNo).values()) {
      StoredDocument actual = store.getDocument(expected.id(), true);
      assertThat(actual.seqNo()).isEqualTo(expected.seqNo());
      assertThat(actual.version()).isEqualTo(expected.version());
      assertThat(actual.routing()).isEqualTo(expected.routing());
      assertThat(actual.source()).isEqualTo(expected.source());
    }
  }

  /** Checks the sources of {@code snapshot}, and the terms of its large indexed values. */
  void verifySnapshot(ShardSnapshot snapshot) throws IOException {
    Map<String, Operation> live = findLatest(snapshot.getVisibleSeqNo());
    live.values().removeIf(Operation::isDelete);
    assertThat(TestIndices.listVisibleIds(snapshot))
        .containsExactlyInAnyOrderElementsOf(live.keySet());
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      Bits liveDocs = leaf.reader().getLiveDocs();
      for (int doc = 0; doc < leaf.reader().maxDoc(); doc++) {
        if (liveDocs == null || liveDocs.get(doc)) {
          assertThat(snapshot.readDocument(leaf.docBase + doc, ValueSelector.ALL).source())
              .isEqualTo(live.get(snapshot.getId(leaf, doc)).source());
        }
      }
    }
    IndexSearcher searcher = new IndexSearcher(snapshot.getReader());
    for (String word : List.of("w7", "w1500", "w2999")) {
      assertThat((long) searcher.count(new TermQuery(new Term("description", word))))
          .isEqualTo(
              live.values().stream()
                  .filter(write -> new String(write.source(), UTF_8).contains(" " + word + " "))
                  .count());
    }
  }

  private synchronized Map<String, Operation> findLatest(long seqNo) {
    Map<String, Operation> latest = new HashMap<>();
    wholeOperations.subList(0, (int) seqNo + 1).forEach(write -> latest.put(write.id(), write));
    return latest;
  }

  private Operation addRandomOperation() {
    String id = "id" + random.nextInt(random.nextInt(3) == 0 ? Math.min(4, idCount) : idCount);
    return switch (random.nextInt(10)) {
      case 0 -> addOperation(id);
      case 1 -> addOperation(id, "description");
      case 2 -> addOperation(id, "photo", "title");
      case 3 -> addOperation(id, "description", "photo", "details");
      default -> addOperation(id, "price");
    };
  }

  private String createValue(String key) {
    return switch (key) {
      case "title" -> "\"motor \\\"" + random.nextInt(1000) + "\\\" 日本\"";
      case "price" -> Integer.toString(random.nextInt(1 << random.nextInt(1, 30)));
      case "description" ->
          "\" " + joinRandom(random.nextInt(150, 400), " ", "w", WORD_COUNT) + " \"";
      case "details" -> "{\"size\": 3, \"specs\": [" + joinRandom(400, ", ", "", 100) + "]}";
      default -> {
        byte[] bytes = new byte[random.nextInt(1000, 3000)];
        random.nextBytes(bytes);
        yield "\"" + Base64.getEncoder().encodeToString(bytes) + "\"";
      }
    };
  }

  private String joinRandom(int count, String separator, String prefix, int bound) {
    return random
        .ints(count, 0, bound)
        .mapToObj(number -> prefix + number)
        .collect(Collectors.joining(separator));
  }
}
