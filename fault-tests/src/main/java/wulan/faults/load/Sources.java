package wulan.faults.load;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import wulan.faults.history.Key;

/** Derives a document's source from its key and write IDs, so that every read can be verified. */
record Sources(WorkloadOptions options) {
  static final String MAPPINGS =
      """
      {"properties": {"key": {"type": "keyword"}, "group": {"type": "keyword"}, "title": {"type": "text"},
        "padding": {"type": "keyword", "index": false, "doc_values": false},
        "write_id": {"type": "long"}, "base_write_id": {"type": "long"}}}""";

  private static final int GROUPS_PER_DYNAMIC_FIELD = 16;

  /** Below the default of {@code index.mapping.total_fields.limit}. */
  private static final int MAX_DYNAMIC_FIELD_COUNT = 900;

  /** Returns compact JSON. A partial update changes only {@code write_id}. */
  String createSource(Key key, long writeId, long baseWriteId) {
    byte[] padding = new byte[options.paddingLength / 2];
    new SplittableRandom(baseWriteId).nextBytes(padding);
    ObjectNode source =
        JsonNodeFactory.instance
            .objectNode()
            .put("key", key.toString())
            .put("group", Integer.toString(key.group()))
            .put("title", "sepeda motor bekas " + baseWriteId)
            .put("write_id", writeId)
            .put("base_write_id", baseWriteId)
            .put("padding", HexFormat.of().formatHex(padding));
    if (options.dynamicFields) {
      source.put(getDynamicFieldName(key.group()), key.group());
    }
    return source.toString();
  }

  /** Returns a query for the documents of {@code group}, on a declared or a dynamic field. */
  String chooseGroupFilter(int group, RandomGenerator random) {
    return options.dynamicFields && random.nextBoolean()
        ? createTermQuery(getDynamicFieldName(group), group)
        : createGroupFilter(group);
  }

  static String createGroupFilter(int group) {
    return createTermQuery("group", group);
  }

  private static String createTermQuery(String fieldName, int value) {
    return "{\"term\": {\"%s\": \"%d\"}}".formatted(fieldName, value);
  }

  private static String getDynamicFieldName(int group) {
    return "group_" + group / GROUPS_PER_DYNAMIC_FIELD % MAX_DYNAMIC_FIELD_COUNT;
  }
}
