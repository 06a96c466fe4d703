package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.search.Hit;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchBody;
import wulan.engine.document.IndexSchemas;
import wulan.engine.store.LuceneStoreProvider;
import wulan.engine.store.TestIndices;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.shared.SharedIndexes;
import wulan.engine.store.shared.SharedLimits;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.Unit;

/**
 * A search of any subset of a node's shards equals the merge of a search of each one, scores bit
 * for bit, while the shards are edited, merged, and reopened at an earlier commit.
 */
class GroupEquivalenceTest {
  private static final List<Integer> ID_COUNTS = List.of(2_500, 60, 900, 3_000, 1_200);
  private static final int SEARCH_COUNT = 400;
  private static final int SITE_SEARCH_COUNT = 60;

  /** An import takes about three shards, and tails are flushed and merged many times. */
  private static final SharedLimits LIMITS =
      new SharedLimits(500_000, 256 << 20, 40, 1, Long.MAX_VALUE, 5, 0, 20);

  /** A subset of the shards is searched this many times in a row. */
  private static final int SEARCHES_PER_SUBSET = 25;

  /** The searches that {@link RandomSearches} does not generate. */
  private static final List<String> FURTHER_BODIES =
      List.of(
          "{'query':{'ids':{'values':['id1','id7','id55']}}}",
          "{'query':{'range':{'_seq_no':{'gte':40,'lt':50}}}}",
          "{'sort':['_shard_doc']}",
          "{'size':40,'query':{'match':{'body':'w1 w2'}},'collapse':{'field':'kind','max_hits_per_group':9}}",
          "{'query':{'match':{'body':'w1 w2'}},'collapse':{'field':'seller'},'rescore':{'window_size':50,'query':{'rescore_query':{'match':{'body':'w3'}}}}}",
          "{'size':40,'query':{'match':{'body':'w1 w2'}},'collapse':{'field':'kind','max_hits_per_group':9},'rescore':{'window_size':7,'query':{'rescore_query':{'match':{'body':'w3'}},'query_weight':0.7,'score_mode':'multiply'}}}",
          "{'sort':['_id'],'query':{'term':{'seller':'k7'}}}",
          "{'query':{'function_score':{'random_score':{'seed':7,'field':'_seq_no'}}}}",
          "{'query':{'function_score':{'random_score':{'seed':7,'field':'seller'}}}}",
          "{'query':{'match_phrase':{'body':{'query':'w1 w2','slop':2}}}}",
          "{'query':{'bool':{'filter':{'match_phrase':{'body':{'query':'w1 w2','slop':2}}}}}}",
          "{'query':{'bool':{'filter':{'fuzzy':{'body':{'value':'w123','max_expansions':2}}}}}}",
          "{'sort':['price'],'query':{'match_phrase_prefix':{'body':{'query':'w1 w3','max_expansions':3}}}}",
          "{'query':{'match_bool_prefix':{'title':'w1 w2'}}}",
          "{'query':{'more_like_this':{'fields':['body'],'like':'w90 w91 w200','min_term_freq':1}}}",
          "{'sort':[{'sold':{'order':'desc'}},'_id'],'query':{'term':{'kind':'k2'}}}",
          "{'aggs':{'all':{'global':{},'aggs':{'low':{'min':{'field':'time'}}}}},'query':{'term':{'kind':'k1'}}}",
          "{'aggs':{'a':{'terms':{'field':'seller','size':400,'min_doc_count':0}}},'query':{'term':{'kind':'k1'}}}",
          "{'aggs':{'a':{'nested':{'path':'parts'},'aggs':{'b':{'terms':{'field':'parts.name','min_doc_count':0}}}}},'query':{'term':{'seller':'k7'}}}",
          "{'aggs':{'a':{'terms':{'field':'stock','missing':-1,'min_doc_count':0,'order':{'_key':'desc'}}}},'query':{'term':{'seller':'k7'}}}",
          "{'aggs':{'a':{'filters':{'filters':[{'term':{'sold':true}},{'fuzzy':{'body':{'value':'w123','max_expansions':2}}}]}}}}",
          "{'aggs':{'a':{'terms':{'field':'kind'},'aggs':{'b':{'top_hits':{'size':2,'sort':['stock']}}}}}}",
          "{'aggs':{'a':{'nested':{'path':'parts'},'aggs':{'b':{'terms':{'field':'parts.name'}},'c':{'top_hits':{}}}}}}",
          "{'aggs':{'a':{'cardinality':{'field':'seller'}},'b':{'missing':{'field':'rating'}}}}");

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.test.seed_count", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsWhatSingleShardsReturn(int seed, @TempDir Path directory) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    SplittableRandom editRandom = random.split();
    RandomSearches documents = new RandomSearches(random.split());
    RandomSearches searches = new RandomSearches(random.split());
    IndexSchemas schemas = new IndexSchemas();
    try (LuceneStoreProvider provider =
            TestIndices.createProvider(directory, schemas, LIMITS, StoreDirectory::new);
        ExecutorService editor = Executors.newSingleThreadExecutor()) {
      SearchedGroup group = new SearchedGroup(provider, schemas, ID_COUNTS.size());
      for (int shard : group.listShardNumbers()) {
        group.applyEdits(shard, ID_COUNTS.get(shard), ID_COUNTS.get(shard), documents, editRandom);
        group.getStore(shard).commitStore(new byte[0]);
        group.getStore(shard).refreshReader();
      }
      List<Integer> numbers = List.of();
      for (int i = 0; i < SEARCH_COUNT; i++) {
        if (i % SEARCHES_PER_SUBSET == 0) {
          group.waitUntilServed();
          numbers = selectShards(group, random);
        } else if (random.nextInt(100) == 0) {
          int shard = random.nextInt(ID_COUNTS.size());
          group.getStore(shard).close();
          group.openShard(shard);
        }
        Future<?> edit = editor.submit(() -> editShard(group, documents, editRandom));
        comparePages(group, numbers, generateBody(searches, random), random);
        edit.get();
      }
      for (int i = 0; i < SITE_SEARCH_COUNT; i++) {
        editShard(group, documents, editRandom);
        comparePages(group, numbers, searches.generateSiteBody(), random);
      }
      SharedIndexes.Stats stats = provider.getSharedIndexes().computeStats();
      assertThat(stats.lastFailure()).isNull();
      assertThat(stats.dropCount()).isZero();
      assertThat(group.getSplitSearchCount()).isPositive();
      assertThat(stats.servedSearchCount()).isGreaterThan(SEARCH_COUNT / 2);
    }
  }

  private static List<Integer> selectShards(SearchedGroup group, SplittableRandom random) {
    int omittedCount = random.nextBoolean() ? 0 : random.nextInt(1, 3);
    List<Integer> omitted = random.ints(omittedCount, 0, ID_COUNTS.size()).boxed().toList();
    return group.listShardNumbers().stream().filter(shard -> !omitted.contains(shard)).toList();
  }

  private static String generateBody(RandomSearches searches, SplittableRandom random) {
    return random.nextInt(10) == 0
        ? FURTHER_BODIES.get(random.nextInt(FURTHER_BODIES.size())).replace('\'', '"')
        : random.nextBoolean() ? searches.generateBody() : searches.generatePrunedBody();
  }

  private static Unit editShard(
      SearchedGroup group, RandomSearches documents, SplittableRandom random) throws IOException {
    int shard = random.nextInt(ID_COUNTS.size());
    ShardStore store = group.getStore(shard);
    group.applyEdits(shard, random.nextInt(30), ID_COUNTS.get(shard), documents, random);
    switch (random.nextInt(60)) {
      case 0, 1 -> store.commitStore(new byte[0]);
      case 2 -> store.forceMerge(1);
      default -> {}
    }
    if (random.nextInt(5) > 0) {
      store.refreshReader();
    }
    return Unit.INSTANCE;
  }

  private static void comparePages(
      SearchedGroup group, List<Integer> numbers, String json, SplittableRandom random)
      throws IOException {
    ShardSearchRequest job = SearchedGroup.parseJob(json);
    SearchBody body = job.body();
    List<Shard> shards = group.acquireShards(numbers);
    try {
      List<Hit> hits = group.compareWithSingleShards(job, shards, json);
      if (!hits.isEmpty() && body.collapse() == null && body.rescore() == null) {
        Hit last = hits.get(random.nextInt(hits.size()));
        SearchAfter position = SearchAfter.ofHit(last);
        // Another node's shard can have the last hit of the previous page.
        SearchAfter after =
            switch (random.nextInt(body.hits().sort().isEmpty() ? 2 : 3)) {
              case 0 -> position;
              case 1 -> new SearchAfter(position.sortValues(), random.nextInt(10), last.seqNo());
              default -> SearchAfter.ofValues(last.sortValues());
            };
        group.compareWithSingleShards(
            job.withBody(body.toNextPage(after)), shards, json + " after " + after);
      }
    } finally {
      SearchedGroup.releaseShards(shards);
    }
  }
}
