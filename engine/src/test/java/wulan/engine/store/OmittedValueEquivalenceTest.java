package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wulan.api.document.SourceFilter;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.SourceProcessor;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/** An update or a filter gives the same bytes with only its selected values as with all values. */
class OmittedValueEquivalenceTest {
  private static final int SOURCE_COUNT = 3000;
  private static final List<String> KEYS = List.of("a", "b", "c", "a.b", "a.b.c", "b.", "\\u0063");
  private static final List<String> PATTERNS =
      List.of("a", "b", "a.b", "a.*", "*.b", "*c", "a.b.c", "c.a", "b*");

  private final Random random = new Random(1);
  private final SourceProcessor processor = new SourceProcessor(new IndexSchemas());
  private final IndexMetadata index =
      TestIndices.createIndex(
          """
          {"a": {"properties": {"a": {"type": "binary"},
                                "b": {"properties": {"c": {"type": "binary"}}}}},
           "b": {"type": "object", "enabled": false}, "c": {"type": "binary"}}""");

  @Test
  void updateOfAHeadEqualsUpdateOfTheWholeSource() throws Exception {
    int patchCount = 0;
    for (int count = 0; count < SOURCE_COUNT; count++) {
      PartialSource whole = PartialSource.wrapWhole(createObject(3).getBytes(UTF_8));
      byte[] partial = createObject(2).getBytes(UTF_8);
      PartialSource base = omitUnselectedValues(whole, processor.selectUpdatedValues(partial));
      patchCount += base.isWhole() ? 0 : 1;

      assertThat(describeOutcome(() -> updateSource(base, partial, whole)))
          .isEqualTo(describeOutcome(() -> updateSource(whole, partial, whole)));
    }
    assertThat(patchCount).isGreaterThan(SOURCE_COUNT / 10);
  }

  @Test
  void filterOfAHeadEqualsFilterOfTheWholeSource() throws IOException {
    int patchCount = 0;
    for (int count = 0; count < SOURCE_COUNT; count++) {
      PartialSource whole = PartialSource.wrapWhole(createObject(3).getBytes(UTF_8));
      SourceFilter filter = new SourceFilter(true, drawElements(PATTERNS), drawElements(PATTERNS));
      PartialSource base = omitUnselectedValues(whole, filter::maySelectValue);
      patchCount += base.isWhole() ? 0 : 1;

      assertThat(filter.filterSource(base.json())).isEqualTo(filter.filterSource(whole.json()));
    }
    assertThat(patchCount).isGreaterThan(SOURCE_COUNT / 10);
  }

  private static PartialSource omitUnselectedValues(PartialSource whole, ValueSelector selector)
      throws IOException {
    return whole.omitLargeValues((_, _) -> true).restoreValuesFrom(selector, whole);
  }

  private String updateSource(PartialSource base, byte[] partial, PartialSource whole)
      throws IOException {
    PartialSource merged =
        base.editJson(partial, json -> processor.mergeSource(index, json, partial));
    return merged == null
        ? "noop"
        : new String(merged.restoreValuesFrom(ValueSelector.ALL, whole).json(), UTF_8);
  }

  private static String describeOutcome(Callable<String> update) throws Exception {
    try {
      return update.call();
    } catch (WulanException failure) {
      return failure.getFailure().reason();
    }
  }

  /** Returns up to three distinct elements. */
  private List<String> drawElements(List<String> candidates) {
    List<String> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, random.nextInt(4));
  }

  private String createObject(int depth) {
    List<String> keys = new ArrayList<>(drawElements(KEYS));
    if (keys.contains("c")) {
      keys.remove("\\u0063");
    }
    return keys.stream()
        .map(key -> "\"" + key + "\" : " + createValue(depth - 1))
        .collect(Collectors.joining(", ", "{ ", "}"));
  }

  private String createValue(int depth) {
    return switch (random.nextInt(depth > 0 ? 8 : 4)) {
      case 0 -> "1.50";
      case 1 -> "\"" + "é\\\"".repeat(random.nextInt(250, 260)) + "\"";
      case 2 -> "[" + "1, ".repeat(400) + random.nextInt(2) + "]";
      case 3 ->
          Stream.iterate(0, number -> number + 1)
              .limit(5)
              .map(number -> "\"%c\":\"%s\"".formatted('a' + number, "x".repeat(900)))
              .collect(Collectors.joining(",", "{", "}"));
      case 4 -> "[" + createObject(depth) + "]";
      default -> createObject(depth);
    };
  }
}
