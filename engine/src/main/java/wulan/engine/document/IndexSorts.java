package wulan.engine.document;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.SortedSetSortField;
import org.jspecify.annotations.Nullable;
import wulan.engine.field.FieldHandler;
import wulan.engine.field.NumberEncoding;
import wulan.runtime.WulanException;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Setting;
import wulan.state.settings.Settings;

/** Compiles the {@code index.sort.*} settings. */
final class IndexSorts {
  private IndexSorts() {}

  /** Returns null if the index is unsorted; throws a 400 if the settings are invalid. */
  static @Nullable Sort createSort(Mapping mapping, Settings settings) {
    List<String> paths = IndexSettings.SORT_FIELDS.getValue(settings);
    List<String> orders =
        getChoices(IndexSettings.SORT_ORDERS, settings, paths.size(), "asc", "desc");
    List<String> modes = getChoices(IndexSettings.SORT_MODES, settings, paths.size(), "min", "max");
    List<String> missingValues =
        getChoices(IndexSettings.SORT_MISSING_VALUES, settings, paths.size(), "_first", "_last");
    if (paths.isEmpty()) {
      return null;
    }
    if (mapping.hasNestedFields()) {
      throw WulanException.createIllegalArgument(
          "cannot have nested fields when index sort is activated");
    }
    SortField[] sortFields = new SortField[paths.size()];
    for (int i = 0; i < sortFields.length; i++) {
      FieldMapping field = mapping.getField(paths.get(i));
      if (field == null) {
        throw WulanException.createIllegalArgument(
            "unknown index sort field:[" + paths.get(i) + "]");
      }
      boolean descending = !orders.isEmpty() && orders.get(i).equals("desc");
      boolean missingFirst = !missingValues.isEmpty() && missingValues.get(i).equals("_first");
      sortFields[i] =
          createSortField(
              field,
              descending,
              modes.isEmpty() ? descending : modes.get(i).equals("max"),
              missingFirst == descending);
    }
    return new Sort(sortFields);
  }

  private static SortField createSortField(
      FieldMapping field, boolean descending, boolean useMaximum, boolean missingIsHighest) {
    if (!field.hasDocValues()) {
      throw createMissingDocValues(field);
    }
    SortedNumericSelector.Type selector =
        useMaximum ? SortedNumericSelector.Type.MAX : SortedNumericSelector.Type.MIN;
    NumberEncoding encoding = FieldHandler.getHandler(field.type()).findEncoding();
    if (field.type().hasTermValues() && field.type() != FieldType.TEXT) {
      return new SortedSetSortField(
          field.path(),
          descending,
          useMaximum ? SortedSetSelector.Type.MAX : SortedSetSelector.Type.MIN,
          missingIsHighest ? SortField.STRING_LAST : SortField.STRING_FIRST);
    } else if (encoding == null) {
      throw createMissingDocValues(field);
    }
    // Sortable longs compare as the numbers that they stand for.
    return new SortedNumericSortField(
        field.path(),
        SortField.Type.LONG,
        descending,
        selector,
        encoding.toKey(missingIsHighest ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY));
  }

  private static WulanException createMissingDocValues(FieldMapping field) {
    return WulanException.createIllegalArgument(
        "docvalues not found for index sort field:[" + field.path() + "]");
  }

  private static List<String> getChoices(
      Setting<List<String>> setting, Settings settings, int fieldCount, String... choices) {
    List<String> values =
        setting.getValue(settings).stream().map(value -> value.toLowerCase(Locale.ROOT)).toList();
    if (!values.isEmpty()
        && (values.size() != fieldCount || !List.of(choices).containsAll(values))) {
      throw WulanException.createIllegalArgument(
          "["
              + setting.key()
              + "] must have one of "
              + Arrays.toString(choices)
              + " for each of the "
              + fieldCount
              + " fields of [index.sort.field], but was "
              + values);
    }
    return values;
  }
}
