package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.WulanException;

/** A search that is no longer needed stops inside one segment of one shard. */
class CancellationTest {
  private static final int DOC_COUNT = 40_000;

  /** Far more than the checks at the start of the shard, and far fewer than its documents need. */
  private static final int ALLOWED_CHECK_COUNT = 4;

  private static SearchedShard shard;

  @BeforeAll
  static void createShard(@TempDir Path directory) throws IOException {
    shard =
        new SearchedShard(
            directory,
            """
            {"title": {"type": "text"}, "body": {"type": "text"}, "code": {"type": "keyword"}, "price": {"type": "long"},
             "rank": {"type": "long"}}""");
    // A page of equal titles ends the search. No body reaches the sum of its terms' highest scores,
    // so a search of the default size has to score all of them. The rank rises with each document,
    // so
    // no score skips a later one.
    shard.addDocuments(
        DOC_COUNT,
        n ->
            "{\"title\":\"red bike\",\"body\":\"%s\",\"code\":\"c%d\",\"price\":%d,\"rank\":%d}"
                .formatted(n % 2 == 0 ? "red red red bike" : "red bike bike bike", n, n % 977, n));
    shard.getStore().forceMerge(1);
    shard.getStore().refreshReader();
  }

  @AfterAll
  static void closeShard() throws IOException {
    shard.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query':{'match':{'title':'red bike'}},'size':10000}",
        "{'query':{'match':{'body':'red bike'}}}",
        "{'query':{'match_phrase':{'title':'red bike'}},'size':0}",
        "{'query':{'wildcard':{'code':'*x'}}}",
        "{'query':{'function_score':{'field_value_factor':{'field':'price','modifier':'reciprocal'}}}}",
        "{'query':{'function_score':{'field_value_factor':{'field':'rank'}}}}",
        "{'sort':[{'code':{'missing':'c'}}]}",
        "{'sort':[{'price':{'mode':'avg'}}]}",
        "{'size':0,'aggs':{'a':{'terms':{'field':'code'}}}}",
        "{'size':0,'aggs':{'a':{'percentiles':{'field':'price'}}}}",
        "{'query':{'match_none':{}},'aggs':{'a':{'global':{},'aggs':{'b':{'avg':{'field':'price'}}}}}}",
        "{'query':{'match_none':{}},'aggs':{'a':{'terms':{'field':'code','min_doc_count':0}}}}"
      })
  void stopsInsideASegment(String quotedJson) throws IOException {
    String json = quotedJson.replace('\'', '"');
    WulanException timeout = new WulanException(504, "timeout_exception", "the search timed out");
    AtomicInteger checkCount = new AtomicInteger();
    Runnable checkDeadline =
        () -> {
          if (checkCount.incrementAndGet() > ALLOWED_CHECK_COUNT) {
            throw timeout;
          }
        };
    assertThatThrownBy(() -> shard.runSearch(json, checkDeadline)).isSameAs(timeout);
    assertThat(checkCount.get()).isLessThanOrEqualTo(ALLOWED_CHECK_COUNT + 2);
    assertThat(shard.findSeqNos("{\"query\":{\"term\":{\"code\":\"c77\"}}}"))
        .as("the thread's next search")
        .containsExactly(77L);
  }
}
