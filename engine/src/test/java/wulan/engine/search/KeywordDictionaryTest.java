package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the searches that read a sealed keyword dictionary directly with a full scan. */
class KeywordDictionaryTest {
  private static final String[] LETTERS = {"a", "b", "c", "d", "e", "*", "é", " "};
  private static final List<String> TITLES = new ArrayList<>();
  private static SearchedShard shard;

  @BeforeAll
  static void createShard(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int doc = 0; doc < 5000; doc++) {
      TITLES.add(
          random
              .ints(random.nextInt(1, 20), 0, LETTERS.length)
              .mapToObj(letter -> LETTERS[letter])
              .collect(Collectors.joining()));
    }
    shard =
        new SearchedShard(
            directory, "{\"title\": {\"type\": \"keyword\"}, \"number\": {\"type\": \"long\"}}");
    shard.addDocuments(
        TITLES.size(), doc -> "{\"title\":\"%s\",\"number\":%d}".formatted(TITLES.get(doc), doc));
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
        "*ab*",
        "*abcd*",
        "*éé",
        "*é*",
        "*a\\*b*",
        "*dd?eee*",
        "*ab*cde",
        "*abcde ab*",
        "*ééé",
        "*x y*"
      })
  void leadingWildcardFindsEveryTitle(String pattern) throws IOException {
    String regex = pattern.replaceAll("(?<!\\\\)\\*", ".*").replace('?', '.');
    assertThat(
            shard.findSeqNos(
                "{\"size\": 5000, \"query\": {\"wildcard\": {\"title\": \"%s\"}}}"
                    .formatted(pattern.replace("\\", "\\\\"))))
        .isEqualTo(listDocs(0).filter(doc -> getTitle(doc).matches(regex)).toList());
  }

  @ParameterizedTest
  @CsvSource({"asc, 0", "desc, 0", "asc, 2500", "desc, 2500", "desc, 4900"})
  void sortFindsTheFirstTitles(String order, int firstDoc) throws IOException {
    Comparator<Long> byTitle = Comparator.comparing(KeywordDictionaryTest::getTitle);
    assertThat(
            shard.findSeqNos(
                """
                {"size": 20, "sort": [{"title": "%s"}], "query": {"range": {"number": {"gte": %d}}}}"""
                    .formatted(order, firstDoc)))
        .isEqualTo(
            listDocs(firstDoc)
                .sorted(order.equals("asc") ? byTitle : byTitle.reversed())
                .limit(20)
                .toList());
  }

  private static Stream<Long> listDocs(int firstDoc) {
    return LongStream.range(firstDoc, TITLES.size()).boxed();
  }

  private static String getTitle(Long doc) {
    return TITLES.get(doc.intValue());
  }
}
