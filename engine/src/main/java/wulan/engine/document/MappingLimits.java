package wulan.engine.document;

import java.util.List;
import wulan.runtime.WulanException;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Setting;
import wulan.state.settings.Settings;

/** The {@code index.mapping.*.limit} settings. Exceeding one is a 400 that names it. */
final class MappingLimits {
  private MappingLimits() {}

  static void checkLimits(Mapping mapping, Settings settings) {
    checkFieldCount(mapping.fields().size(), settings);
    List<FieldMapping> objects =
        mapping.fields().values().stream().filter(field -> field.type().isContainer()).toList();
    checkLimit(
        "nested fields",
        objects.stream().filter(field -> field.type() == FieldType.NESTED).count(),
        IndexSettings.MAX_NESTED_FIELD_COUNT,
        settings);
    checkLimit(
        "mapping depth",
        objects.stream().mapToInt(field -> field.path().split("\\.").length + 1).max().orElse(1),
        IndexSettings.MAX_MAPPING_DEPTH,
        settings);
  }

  static void checkFieldCount(int fieldCount, Settings settings) {
    checkLimit("total fields", fieldCount, IndexSettings.MAX_FIELD_COUNT, settings);
  }

  private static void checkLimit(
      String quantity, long value, Setting<Integer> setting, Settings settings) {
    int limit = setting.getValue(settings);
    if (value > limit) {
      throw WulanException.createIllegalArgument(
          "Limit of "
              + quantity
              + " ["
              + limit
              + "] has been exceeded. This limit can be set by changing the ["
              + setting.key()
              + "] index level setting.");
    }
  }
}
