package wulan.bench.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.bench.check.ResponseParser.GetAnswer;
import wulan.bench.check.Violation.Reason;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.http.HttpResult;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Filter;
import wulan.bench.workload.Listing;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Query;
import wulan.bench.workload.QueryGenerator;
import wulan.bench.workload.Sort;
import wulan.bench.workload.Traffic;

/**
 * Compares the cluster exactly with the model once this generator has stopped writing. Requests are
 * retried while the cluster recovers from a fault. Thread-safe.
 */
public final class FinalVerifier {
  private static final int MAX_MULTI_GET_SIZE = 1000;
  private static final int QUERIES_PER_KIND = 3;
  private static final int SCAN_BATCH_SIZE = 8192;

  private final HttpClient client;
  private final Model model;
  private final Dataset dataset;
  private final AnswerChecker checker;
  private final Consumer<Violation> violationHandler;

  public FinalVerifier(HttpClient client, Model model, Consumer<Violation> violationHandler) {
    this.client = client;
    this.model = model;
    this.dataset = model.getDataset();
    this.checker = new AnswerChecker(model);
    this.violationHandler = violationHandler;
  }

  /**
   * Returns batches of slots to verify: every listing that a run wrote, and every {@code stride}-th
   * other listing.
   */
  public List<int[]> selectSlotBatches(int index, int stride) {
    IndexModel indexModel = model.getIndex(index);
    int loadedCount = model.getPartition().getLoadedCount();
    int[] slots =
        IntStream.range(0, indexModel.getSlotCount())
            .filter(
                slot ->
                    slot % stride == 0
                        || slot >= loadedCount
                        || indexModel.getIssuedRevision(slot) > 0)
            .toArray();
    List<int[]> batches = new ArrayList<>();
    int batchSize = dataset.computeBatchSize(MAX_MULTI_GET_SIZE);
    for (int start = 0; start < slots.length; start += batchSize) {
      batches.add(Arrays.copyOfRange(slots, start, Math.min(slots.length, start + batchSize)));
    }
    return batches;
  }

  /** Gets listings, and acknowledges in the model each pending write that turns out applied. */
  public void verifyListings(int index, int[] slots) {
    String body =
        Arrays.stream(slots)
            .mapToObj(slot -> "\"" + model.getPartition().getId(slot) + "\"")
            .collect(Collectors.joining(",", "{\"ids\":[", "]}"));
    List<GetAnswer> answers = new ArrayList<>();
    client.sendWithRetries(
        HttpCall.createCall("POST", "/" + dataset.getIndexName(index) + "/_mget", body),
        result -> {
          answers.clear();
          answers.addAll(
              result.isSuccess() ? parseBody(result, ResponseParser::parseMultiGet) : List.of());
          return answers.size() == slots.length && answers.stream().allMatch(GetAnswer::isAnswered);
        });
    for (int position = 0; position < slots.length; position++) {
      verifyListing(index, slots[position], answers.get(position).listing());
    }
  }

  /**
   * Refreshes an index and compares a sample of queries with a scan of the model. Call it after
   * {@link #verifyListings}. Returns the number of queries.
   *
   * @param traffic determines the kinds of search in the sample
   */
  public int verifyQueries(int index, Traffic traffic) {
    client.sendWithRetries(
        HttpCall.createCall("POST", "/" + dataset.getIndexName(index) + "/_refresh"),
        result -> result.isSuccess() && result.parseJson().at("/_shards/failed").asInt() == 0);
    List<ExpectedAnswer> expectedAnswers =
        sampleQueries(index, traffic).stream().map(ExpectedAnswer::new).toList();
    IndexModel indexModel = model.getIndex(index);
    int slotCount = indexModel.getSlotCount();
    for (int firstSlot = 0; firstSlot < slotCount; firstSlot += SCAN_BATCH_SIZE) {
      List<Listing> listings =
          IntStream.range(firstSlot, Math.min(slotCount, firstSlot + SCAN_BATCH_SIZE))
              .parallel()
              .mapToObj(indexModel::getAcknowledgedListing)
              .filter(Objects::nonNull)
              .toList();
      expectedAnswers.parallelStream().forEach(expected -> listings.forEach(expected::addListing));
    }
    expectedAnswers.forEach(this::verifyQuery);
    return expectedAnswers.size();
  }

  private void verifyListing(int index, int slot, @Nullable Listing listing) {
    IndexModel indexModel = model.getIndex(index);
    int acknowledgedRevision = indexModel.getAcknowledgedRevision(slot);
    Violation violation = checker.checkGet(index, slot, acknowledgedRevision, listing);
    if (violation != null) {
      violationHandler.accept(
          violation.reason() == Reason.STALE_READ
              ? new Violation(Reason.LOST_WRITE, violation.description())
              : violation);
      return;
    }
    int nowMillis = model.convertToMillis(System.nanoTime());
    int id = model.getPartition().getId(slot);
    if (listing != null && listing.revision() > acknowledgedRevision) {
      indexModel.acknowledgeWrite(listing, nowMillis);
    } else if (listing == null && model.getGenerator().isPresent(index, id, acknowledgedRevision)) {
      // The pending write is a delete, and it was applied.
      indexModel.acknowledgeWrite(
          model.getGenerator().generateListing(index, id, acknowledgedRevision + 1, 0), nowMillis);
    }
  }

  List<Query> sampleQueries(int index, Traffic traffic) {
    QueryGenerator generator = new QueryGenerator(model.getGenerator(), false);
    SplittableRandom random = new SplittableRandom(dataset.seed() + index);
    List<Query> queries = new ArrayList<>();
    for (String status : List.of(Listing.ACTIVE, Listing.SOLD)) {
      List<Filter> filters = List.of(new Filter.Term(Filter.KeywordField.STATUS, status));
      queries.add(new Query(OperationKind.FACETS, index, filters, new Sort.Newest(), 0));
    }
    for (OperationKind kind : OperationKind.values()) {
      for (int count = 0; traffic.includesSearch(kind) && count < QUERIES_PER_KIND; count++) {
        queries.add(generator.sampleQuery(index, kind, random));
      }
    }
    Partition partition = model.getPartition();
    return partition.generatorCount() == 1
        ? queries
        : queries.stream().map(query -> query.withFilter(new Filter.LoadedBy(partition))).toList();
  }

  private void verifyQuery(ExpectedAnswer expected) {
    Query query = expected.getQuery();
    int startMillis = model.convertToMillis(System.nanoTime());
    HttpResult result =
        client.sendWithRetries(
            query.createCall(dataset, true),
            candidate ->
                candidate.isSuccess()
                    && !parseBody(candidate, ResponseParser::parseSearch).isPartial());
    SearchAnswer answer = parseBody(result, ResponseParser::parseSearch);
    Violation difference = expected.compareWith(answer);
    Violation violation =
        difference != null
            ? checker.addQuery(difference, query)
            : checker.checkSearch(query, answer, startMillis);
    if (violation == null) {
      violation = findUnrefreshedHit(query, answer);
    }
    if (violation != null) {
      violationHandler.accept(violation);
    }
  }

  private @Nullable Violation findUnrefreshedHit(Query query, SearchAnswer answer) {
    for (SearchAnswer.Hit hit : answer.hits) {
      int slot = model.getPartition().findSlot(hit.listing().id());
      int revision = model.getIndex(query.index()).getAcknowledgedRevision(slot);
      Violation violation = checker.checkGet(query.index(), slot, revision, hit.listing());
      if (violation != null) {
        return checker.addQuery(violation, query);
      }
    }
    return null;
  }

  private interface BodyParser<T> {
    T parseBody(byte[] body) throws IOException;
  }

  private static <T> T parseBody(HttpResult result, BodyParser<T> parser) {
    try {
      return parser.parseBody(result.body());
    } catch (IOException e) {
      throw new IllegalStateException("malformed response (" + e.getMessage() + "): " + result, e);
    }
  }
}
