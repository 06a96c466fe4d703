package wulan.state.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.OptionLimits;

/**
 * The definition of one field. Immutable.
 *
 * @param path the full dotted path; empty for the root object
 * @param multiField whether the field is declared in another field's {@code fields}
 * @param revisions the parameters over time, oldest first. An operation is indexed with the
 *     revision of its own mapping version, so that every copy indexes it identically.
 */
public record FieldMapping(
    String path, FieldType type, boolean multiField, List<Revision> revisions) {
  /** The non-default parameters that apply from mapping version {@code sinceVersion}. */
  public record Revision(long sinceVersion, SortedMap<String, JsonNode> parameters) {}

  /** Returns the last segment of the path. */
  public String getName() {
    return path.substring(path.lastIndexOf('.') + 1);
  }

  /** Returns the path of the enclosing object, or of the field that declares this multi-field. */
  public String getParentPath() {
    return path.substring(0, Math.max(0, path.lastIndexOf('.')));
  }

  /** Returns the type as the mapping declares it. */
  public String getTypeName() {
    return findParameter("scaling_factor") == null
        ? Objects.requireNonNullElse(findString("type"), type.getTypeName())
        : FieldType.SCALED_FLOAT;
  }

  public @Nullable TypeVariant findVariant() {
    return TypeVariant.findByName(findString("type"));
  }

  /** Returns the value that every document has in a {@code constant_keyword}, or null. */
  public @Nullable String findConstant() {
    return findVariant() == TypeVariant.CONSTANT_KEYWORD ? findString("value") : null;
  }

  public SortedMap<String, JsonNode> getParameters() {
    return revisions.getLast().parameters();
  }

  public @Nullable JsonNode findParameter(String name) {
    return getParameters().get(name);
  }

  public @Nullable String findString(String name) {
    JsonNode value = findParameter(name);
    return value == null ? null : value.asText();
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    JsonNode value = findParameter(name);
    return value == null ? defaultValue : value.asBoolean();
  }

  public int getInt(String name, int defaultValue) {
    JsonNode value = findParameter(name);
    return value == null ? defaultValue : value.asInt();
  }

  public List<String> getList(String name) {
    JsonNode value = findParameter(name);
    return value == null ? List.of() : value.valueStream().map(JsonNode::asText).toList();
  }

  /** Returns whether the field has postings or points. */
  public boolean isIndexed() {
    return type.isIndexable() && getBoolean("index", true);
  }

  /** Returns whether the field has doc values. Those of a text field hold its analyzed terms. */
  public boolean hasDocValues() {
    return type == FieldType.TEXT
        ? getBoolean("fielddata", false)
        : type.isIndexable()
            && getBoolean("doc_values", true)
            && findVariant() != TypeVariant.FLAT_OBJECT
            && findVariant() != TypeVariant.PERCOLATOR;
  }

  public boolean hasNorms() {
    return isIndexed() && getBoolean("norms", type == FieldType.TEXT);
  }

  public boolean hasPositions() {
    String indexOptions = findString("index_options");
    return type == FieldType.TEXT
        && isIndexed()
        && (indexOptions == null || indexOptions.equals("offsets"));
  }

  /** Returns the format by the rules of an index with {@code analysisVersion}. */
  public DateFormat getDateFormat(int analysisVersion) {
    return OptionLimits.parseAccepted(() -> compileDateFormat(analysisVersion));
  }

  private DateFormat compileDateFormat(int analysisVersion) {
    String pattern = findString("format");
    String printPattern = findString("print_format");
    DateFormat format =
        DateFormat.compilePattern(
            pattern == null ? DateFormat.DEFAULT_PATTERN : pattern, findString("locale"));
    format = analysisVersion < 3 ? format.withVersion2Rules() : format;
    return printPattern == null ? format : format.withPrintPattern(printPattern);
  }

  /** Returns whether documents can have been stored before this field was mapped. */
  public boolean isAddedLater() {
    return revisions.getFirst().sinceVersion() > 1;
  }

  /** Returns whether documents can have been stored before the current parameters applied. */
  public boolean isRevisedLater() {
    return revisions.getLast().sinceVersion() > 1;
  }

  /** Returns the definition as of a mapping version, or null if the field was added later. */
  @Nullable FieldMapping findAtVersion(long version) {
    List<Revision> earlier =
        revisions.stream().filter(revision -> revision.sinceVersion() <= version).toList();
    return earlier.isEmpty() ? null : new FieldMapping(path, type, multiField, earlier);
  }
}
