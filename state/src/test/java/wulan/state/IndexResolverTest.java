package wulan.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.IndexUuid;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

class IndexResolverTest {
  private static final JsonNode CHEAP = TextNode.valueOf("cheap");
  private static final JsonNode NEARBY = TextNode.valueOf("nearby");

  private final StateBuilder builder = new StateBuilder(ClusterState.EMPTY);

  @BeforeEach
  void createIndices() {
    addIndex(
        "cars",
        Settings.EMPTY,
        new Alias("vehicles", null, null, null, true, null),
        new Alias("cheap", CHEAP, "a", "a,b", null, null),
        new Alias("nearby", NEARBY, null, "c", null, null));
    addIndex(
        "boats",
        Settings.EMPTY,
        new Alias("vehicles", null, null, null, null, null),
        new Alias("nearby", null, null, null, null, null));
    addIndex("cabins", Settings.EMPTY.withSetting("index.hidden", true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "_all|boats,cars",
        "ca*|cars",
        "vehicles,cars|boats,cars",
        "cabins|cabins",
        "b*,cars,-bo*|cars",
        "veh*|boats,cars",
        "*,-cars|boats",
        "veh*,-boats|cars",
        "*s,-ch*|boats",
        "*,-cars,cars|boats,cars",
        "veh*,-vehicles|''",
        "vehicles,x*,-veh*|''",
        "cabins,b*,-cab*|boats",
        "x*|''"
      })
  void resolvesExpressions(String expression, String expectedNames) {
    assertThat(resolveNames(expression, IndexOptions.DEFAULT)).isEqualTo(expectedNames);
  }

  @Test
  void appliesOptions() {
    assertThatThrownBy(() -> resolveNames("cars,x", IndexOptions.DEFAULT))
        .hasMessageContaining("no such index [x]");
    assertThatThrownBy(() -> resolveNames("cars,-boats", IndexOptions.DEFAULT))
        .hasMessageContaining("no such index [-boats]");
    assertThatThrownBy(
            () -> resolveNames("cars,x*", new IndexOptions(true, false, true, false, false)))
        .hasMessageContaining("[x*]");
    assertThat(resolveNames("ca*,x", IndexOptions.LENIENT)).isEqualTo("cabins,cars");
    assertThat(resolveNames("*", IndexOptions.DEFAULT.withExpandWildcards(List.of("none"))))
        .isEmpty();
  }

  @Test
  void reachesNoHiddenOrClosedIndexThroughAnAlias() {
    Alias alias = new Alias("vehicles", null, null, null, null, null);
    addIndex("bikes", Settings.EMPTY.withSetting("index.hidden", true), alias);
    addIndex("vans", Settings.EMPTY.withSetting(IndexBlock.CLOSED.getKey(), true), alias);

    assertThat(resolveNames("*", IndexOptions.DEFAULT)).isEqualTo("boats,cars");
    assertThat(resolveNames("veh*,-bi*", IndexOptions.DEFAULT)).isEqualTo("boats,cars");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "c*,-carz|no such index [carz]",
        "c*,-|no such index []",
        "c*,-<cars-{now/d}>|date math",
        "<cars-{now/d}*>|date math"
      })
  void refusesANameThatNamesNothing(String expression, String expectedMessage) {
    assertThatThrownBy(() -> resolveNames(expression, IndexOptions.DEFAULT))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"car*,-vehicles", "vehicles,x*,-cars", "cars,boats,-cars"})
  void refusesAChangeOfAnIndexThatAnExclusionMatches(String expression) {
    assertThatThrownBy(
            () ->
                IndexResolver.resolveChangedIndices(
                    builder.getState(), List.of(expression.split(",")), IndexOptions.LENIENT))
        .hasMessageContaining("would not exclude");
  }

  @Test
  void dropsOnlyTheFilterOfAnExcludedAlias() {
    assertThat(resolveTargets(List.of("*ea*", "-nearby"), List.of()))
        .singleElement()
        .satisfies(target -> assertThat(target.filters()).containsExactly(CHEAP));
  }

  @Test
  void combinesAliasFiltersAndRouting() {
    IndexResolver.SearchTarget both =
        resolveTargets(List.of("cheap", "nearby"), List.of()).getLast();
    assertThat(both.filters()).containsExactly(CHEAP, NEARBY);
    assertThat(both.routingValues()).containsExactly("a", "b", "c");
    for (String unfilteredName : List.of("cars", "vehicles")) {
      IndexResolver.SearchTarget target =
          resolveTargets(List.of("cheap", unfilteredName), List.of()).getLast();
      assertThat(target.filters()).isEmpty();
      assertThat(target.routingValues()).isNull();
    }
    assertThat(resolveTargets(List.of("cheap"), List.of("b", "z")).getFirst().routingValues())
        .containsExactly("b");
    assertThat(resolveTargets(List.of("cheap"), List.of("z"))).isEmpty();
  }

  @Test
  void findsTheOneIndexOfADocumentRequest() {
    ClusterState state = builder.getState();
    assertThat(IndexResolver.findWriteTarget(state, "vehicles", null).index().metadata().name())
        .isEqualTo("cars");
    assertThat(IndexResolver.findWriteTarget(state, "cheap", null).routing()).isEqualTo("a");
    assertThat(IndexResolver.findWriteTarget(state, "missing", null)).isNull();
    assertThatThrownBy(() -> IndexResolver.findWriteTarget(state, "nearby", null))
        .hasMessageContaining("no write index");
    assertThatThrownBy(() -> IndexResolver.findWriteTarget(state, "cheap", "z"))
        .hasMessageContaining("routing [z]");
    assertThatThrownBy(() -> IndexResolver.resolveReadTarget(state, "vehicles", null))
        .hasMessageContaining("more than one index");
  }

  private List<IndexResolver.SearchTarget> resolveTargets(
      List<String> expression, List<String> routingValues) {
    return IndexResolver.resolveSearchTargets(
        builder.getState(), expression, IndexOptions.DEFAULT, routingValues);
  }

  private String resolveNames(String expression, IndexOptions options) {
    return IndexResolver.resolveIndices(builder.getState(), List.of(expression.split(",")), options)
        .stream()
        .map(index -> index.metadata().name())
        .collect(Collectors.joining(","));
  }

  private void addIndex(String name, Settings settings, Alias... aliases) {
    SortedMap<String, Alias> aliasesByName = new TreeMap<>();
    Arrays.stream(aliases).forEach(alias -> aliasesByName.put(alias.name(), alias));
    builder.applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(
                new IndexUuid(name.hashCode()),
                name,
                1,
                0,
                settings,
                Mapping.EMPTY,
                aliasesByName)));
  }
}
