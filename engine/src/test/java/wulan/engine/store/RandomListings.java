package wulan.engine.store;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.state.index.IndexMetadata;

/** Seeded sources that use every field type, with missing, empty and repeated values. */
final class RandomListings {
  private static final String FLAT_PROPERTIES =
      """
      "title": {"type": "text"}, "summary": {"type": "text", "analyzer": "english", "index_options": "freqs"},
      "label": {"type": "text", "index_options": "docs"}, "tags": {"type": "keyword"},
      "city": {"type": "keyword"}, "price": {"type": "long"}, "rooms": {"type": "integer"},
      "area": {"type": "double"}, "rating": {"type": "float"}, "sold": {"type": "boolean"},
      "posted": {"type": "date"}, "address": {"type": "ip"}, "location": {"type": "geo_point"}""";
  private static final String NESTED_PROPERTY =
      """
      , "offers": {"type": "nested", "properties": {"amount": {"type": "long"}, "note": {"type": "text"}}}""";
  private static final List<String> WORDS =
      List.of(
          "motor",
          "mobil",
          "murah",
          "the",
          "rumah",
          "dijual",
          "baru",
          "bekas",
          "héllo",
          "perumahanku",
          "perumahan",
          "日本");

  /** The kinds of index that a store orders differently. */
  enum IndexKind {
    FLAT,
    NESTED,
    SORTED
  }

  private final Random random;
  private final IndexKind kind;

  RandomListings(Random random, IndexKind kind) {
    this.random = random;
    this.kind = kind;
  }

  IndexMetadata createIndex() {
    String properties =
        "{" + FLAT_PROPERTIES + (kind == IndexKind.NESTED ? NESTED_PROPERTY : "") + "}";
    return kind == IndexKind.SORTED
        ? TestIndices.createIndex(
            properties,
            "index.sort.field",
            random.nextBoolean() ? "price" : "tags",
            "index.sort.order",
            "desc")
        : TestIndices.createIndex(properties);
  }

  String createWord() {
    return random.nextInt(8) == 0
        ? "w" + random.nextInt(200)
        : WORDS.get(random.nextInt(WORDS.size()));
  }

  String createSource() {
    ObjectNode source = JsonNodeFactory.instance.objectNode();
    for (String field : List.of("title", "summary", "label")) {
      addValues(source, field, values -> values.add(createText()));
    }
    addValues(source, "tags", values -> values.add(createWord()));
    source.put("city", createWord()).put("posted", 1_700_000_000_000L + random.nextInt(50));
    addValues(source, "price", values -> values.add(random.nextInt(100) - 20));
    addValues(source, "rooms", values -> values.add(random.nextInt(5)));
    addValues(source, "area", values -> values.add(random.nextGaussian()));
    addValues(source, "rating", values -> values.add(random.nextFloat()));
    addValues(source, "sold", values -> values.add(random.nextBoolean()));
    addValues(source, "address", values -> values.add("10.0.0." + random.nextInt(20)));
    addValues(
        source,
        "location",
        values ->
            values
                .addObject()
                .put("lat", random.nextDouble(-8, -6))
                .put("lon", random.nextDouble(106, 108)));
    if (kind == IndexKind.NESTED) {
      addValues(
          source,
          "offers",
          values -> values.addObject().put("amount", random.nextInt(9)).put("note", createText()));
    }
    return source.toString();
  }

  private String createText() {
    int wordCount = random.nextInt(10) == 0 ? random.nextInt(60) : random.nextInt(6);
    return Stream.generate(this::createWord).limit(wordCount).collect(Collectors.joining(" "));
  }

  private void addValues(ObjectNode source, String field, Consumer<ArrayNode> addValue) {
    ArrayNode values = source.putArray(field);
    for (int count = random.nextInt(4); count > 0; count--) {
      addValue.accept(values);
    }
  }
}
