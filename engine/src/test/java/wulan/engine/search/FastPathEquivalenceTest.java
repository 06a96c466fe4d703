package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Rounding;
import wulan.api.query.ScoreFunction;
import wulan.api.search.Hits;
import wulan.api.search.SortKey;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.rest.admin.SettingsJson;
import wulan.runtime.FailureKind;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordTrees;

/**
 * Every type of query, function, sort key and aggregation gives the same result without any
 * shortcut, in tiny batches, in several passes over partitions of the terms, and on a shared index.
 */
class FastPathEquivalenceTest {
  private static final int SHARD_COUNT = 2;
  private static final int SEARCH_COUNT = Integer.getInteger("wulan.test.search_count", 700);
  private static final SharedLimits LIMITS =
      new SharedLimits(64 << 20, 256 << 20, 40, 1, Long.MAX_VALUE, 5, 0, 20);

  private final Set<Class<?>> comparedTypes = new HashSet<>();
  private int remainingRejectionCount;
  private int partitionedSearchCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.test.seed_count", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsTheResultsOfAPlainEvaluation(int seed, @TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    TypedSearches searches = new TypedSearches(random.split());
    IndexSchemas schemas = new IndexSchemas();
    try (LuceneStoreProvider provider =
        TestIndices.createProvider(directory, schemas, LIMITS, StoreDirectory::new)) {
      SearchedGroup group =
          new SearchedGroup(
              provider,
              schemas,
              SHARD_COUNT,
              SettingsJson.parseSettings(Json.parseJson(searches.generateSettings()), "index."));
      group.addFields(TypedSearches.PROPERTIES);
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        for (int editCount : new int[] {shard == 0 ? 2500 : 300, 200, 60}) {
          group.getStore(shard).commitStore(new byte[0]);
          for (int i = 0; i < editCount; i++) {
            group.applyEdit(shard, "id" + random.nextInt(6000), searches.generateDocument());
          }
        }
      }
      group.waitUntilServed();
      LuceneNodeSearcher reference =
          new LuceneNodeSearcher(
              provider, schemas, search -> new LuceneExecutor(search, 1 + random.nextInt(16)));
      LuceneNodeSearcher constrained =
          new LuceneNodeSearcher(provider, schemas, this::createRejectingExecutor);
      List<Shard> sharedShards = group.acquireShards(group.listShardNumbers());
      List<Shard> ownShards =
          sharedShards.stream()
              .map(shard -> shard.withReader(reference.acquireReader(shard.id())))
              .toList();
      for (int i = 0; i < SEARCH_COUNT; i++) {
        String json = searches.generateBody();
        ShardSearchRequest job = SearchedGroup.parseJob(json);
        if (i % 10 == 0) {
          job =
              job.withBody(
                  job.body()
                      .withQuery(
                          wulan.api.query.Query.Bool.createFiltered(
                              job.body().query(), new wulan.api.query.Query.Slice(1, 3))));
        }
        try {
          PartialResult expected = reference.searchShards(job, ownShards, () -> {});
          SearchedGroup.assertEqualResults(
              job.body(),
              expected,
              group.getSearcher().searchShards(job, ownShards, () -> {}),
              json);
          SearchedGroup.assertEqualResults(
              job.body(),
              expected,
              SearchedGroup.resolveDocs(
                  group.getSearcher().searchShards(job, sharedShards, () -> {}), sharedShards),
              json + " on the shared index");
          comparePartitioned(constrained, job, ownShards, expected, json);
        } catch (RuntimeException exception) {
          throw new AssertionError(json, exception);
        }
        RecordTrees.containsRecord(
            job.body(),
            part -> {
              comparedTypes.add(part.getClass());
              return false;
            });
      }
      SearchedGroup.releaseShards(ownShards);
      SearchedGroup.releaseShards(sharedShards);
    }
    assertThat(partitionedSearchCount).isPositive();
    assertThat(listRequiredTypes())
        .as("the types that TypedSearches must generate")
        .isSubsetOf(comparedTypes);
  }

  /**
   * Only a point in time accepts {@link SortKey.ShardDoc}, which compiles as {@link SortKey.Doc}
   * does.
   */
  private static List<Class<?>> listRequiredTypes() {
    return Stream.of(
            wulan.api.query.Query.class,
            ScoreFunction.Formula.class,
            SortKey.class,
            AggregationType.class,
            Rounding.class)
        .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
        .filter(type -> type != SortKey.ShardDoc.class)
        .toList();
  }

  private void comparePartitioned(
      LuceneNodeSearcher constrained,
      ShardSearchRequest job,
      List<Shard> shards,
      PartialResult expected,
      String json)
      throws IOException {
    if (job.body().aggregations().isEmpty()) {
      return;
    }
    long limit = Limit.AGGREGATION_MEMORY.getValue();
    // Only a search with a large share of the limit is repeated in partitions.
    Limit.AGGREGATION_MEMORY.setValue(2 << 20);
    remainingRejectionCount = 1;
    try {
      SearchedGroup.assertEqualResults(
          job.body(),
          expected,
          constrained.searchShards(job, shards, () -> {}),
          json + " in partitions");
      partitionedSearchCount++;
    } catch (WulanException failure) {
      assertThat(failure.getKind()).as(json).isEqualTo(FailureKind.REJECTED);
    } finally {
      Limit.AGGREGATION_MEMORY.setValue(limit);
    }
  }

  /** Returns an executor whose first pass runs out of memory at its end. */
  private SearchExecutor createRejectingExecutor(CompiledSearch search) {
    GroupExecutor executor = new GroupExecutor(search);
    return new SearchExecutor() {
      @Override
      public Hits findHits(List<Shard> shards, Query query, int limit, Aggregator aggregator)
          throws IOException {
        Hits hits = executor.findHits(shards, query, limit, aggregator);
        if (remainingRejectionCount-- > 0) {
          throw WulanException.createRejection("the test rejects the first pass");
        }
        return hits;
      }

      @Override
      public boolean isTerminatedEarly() {
        return executor.isTerminatedEarly();
      }
    };
  }
}
