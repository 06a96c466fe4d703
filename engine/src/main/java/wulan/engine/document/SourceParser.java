package wulan.engine.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.document.Document;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.RefusalPolicy.Reason;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.regex.StepBudget;
import wulan.state.mapping.FieldNames;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.MappingErrors;

/**
 * Walks one source along a schema. Validation and indexing share this walk, so what the primary
 * accepts can be indexed by every copy. Single use.
 */
final class SourceParser {
  private static final int MAX_PREVIEW_LENGTH = 200;
  private static final long NO_CONTAINER = -1;

  /**
   * The root or one nested object.
   *
   * @param document null while validating
   * @param includingScopes the enclosing scopes that index the values of this one too
   */
  private record Scope(
      @Nullable String nestedPath,
      @Nullable Document document,
      @Nullable Scope parent,
      List<Scope> includingScopes) {
    static Scope createRoot(@Nullable Document document) {
      return new Scope(null, document, null, List.of());
    }

    Scope createChild(SchemaField field, @Nullable Document childDocument) {
      List<Scope> including = new ArrayList<>(0);
      if (field.includedInParent) {
        including.add(this);
        including.addAll(includingScopes);
      }
      if (field.includedInRoot && including.stream().allMatch(scope -> scope.parent() != null)) {
        including.add(getRoot());
      }
      return new Scope(field.getPath(), childDocument, this, including);
    }

    private Scope getRoot() {
      return parent == null ? this : parent.getRoot();
    }
  }

  private final IndexSchema schema;
  private final String id;
  private final JsonParser parser;
  private final ValueParser valueParser;

  /** Decides whether a refused value is skipped; otherwise the walk throws a 400. */
  private final RefusalPolicy refusalPolicy;

  /** Collects unmapped fields; if null, they are skipped. */
  private final @Nullable DynamicFields dynamicFields;

  /** Selects the values to index; if null, all are indexed. */
  private final @Nullable FieldBudgets budgets;

  private final List<Document> nestedDocuments = new ArrayList<>();

  private SourceParser(
      IndexSchema schema,
      String id,
      JsonParser parser,
      ValueParser valueParser,
      RefusalPolicy refusalPolicy,
      @Nullable DynamicFields dynamicFields,
      @Nullable FieldBudgets budgets) {
    this.schema = schema;
    this.id = id;
    this.parser = parser;
    this.refusalPolicy = refusalPolicy;
    this.valueParser = valueParser;
    this.dynamicFields = dynamicFields;
    this.budgets = budgets;
    valueParser.setSchema(schema);
  }

  /**
   * Passes each value to {@code valueParser} without indexing it. Throws a 400 if the source is
   * invalid. A new source comes with {@code dynamicFields}, and a stored one without.
   */
  static void checkSource(
      IndexSchema schema,
      String id,
      byte[] source,
      ValueParser valueParser,
      RefusalPolicy refusalPolicy,
      @Nullable DynamicFields dynamicFields) {
    SourceJson.readSource(
        dynamicFields == null ? Json.MAPPER : Json.REQUEST_MAPPER,
        source,
        parser ->
            new SourceParser(schema, id, parser, valueParser, refusalPolicy, dynamicFields, null)
                .parseObject(schema.getRoot(), Scope.createRoot(null)));
  }

  /**
   * Returns the nested documents, followed by the root. A refused value was accepted because an
   * earlier version of the document had it, and is skipped.
   */
  static List<Document> parseDocuments(
      IndexSchema schema,
      String id,
      byte[] source,
      ValueParser valueParser,
      @Nullable FieldBudgets budgets) {
    List<Document> documents = new ArrayList<>(1);
    Document root = new Document();
    SourceJson.readSource(
        Json.MAPPER,
        source,
        parser -> {
          // The primary has refused duplicate keys.
          parser.disable(StreamReadFeature.STRICT_DUPLICATE_DETECTION.mappedFeature());
          SourceParser walk =
              new SourceParser(
                  schema, id, parser, valueParser, RefusalPolicy.SKIP_ALL, null, budgets);
          walk.parseObject(schema.getRoot(), Scope.createRoot(root));
          documents.addAll(walk.nestedDocuments);
        });
    for (SchemaField field : schema.getConstantFields()) {
      valueParser.addKeyword(requireNonNull(field.getMapping().findString("value")), field, root);
    }
    documents.add(root);
    return documents;
  }

  static WulanException createValueFailure(
      SchemaField field, String id, String preview, WulanException cause) {
    return MappingErrors.createParsingError(
        "failed to parse field ["
            + field.getPath()
            + "] of type ["
            + field.getMapping().getTypeName()
            + "] in document with id '"
            + id
            + "'. Preview of field's value: '"
            + (preview.length() > MAX_PREVIEW_LENGTH
                ? preview.substring(0, MAX_PREVIEW_LENGTH) + "..."
                : preview)
            + "'",
        cause);
  }

  private void parseObject(SchemaField object, Scope scope) throws IOException {
    if (!object.enabled) {
      parser.skipChildren();
      return;
    }
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      SchemaField field = object.properties.get(name);
      if (field != null) {
        parseField(field, scope);
      } else {
        parseUnresolved(object, name, scope);
      }
    }
  }

  private void parseUnresolved(SchemaField object, String name, Scope scope) throws IOException {
    List<String> segments;
    try {
      segments = FieldNames.splitName(name);
    } catch (WulanException refusal) {
      if (!isSkipped(Reason.REFUSED, findContainerOffset())) {
        throw refusal;
      }
      parser.skipChildren();
      return;
    }
    parseUnresolved(object, segments, scope);
  }

  /**
   * Parses a member whose name is dotted or unmapped; {@code segments} is the path below {@code
   * object}.
   */
  private void parseUnresolved(SchemaField object, List<String> segments, Scope scope)
      throws IOException {
    SchemaField parent = resolveParent(object, segments, false);
    String name = segments.getLast();
    SchemaField field = parent == null ? null : findProperty(parent, name);
    if (field != null) {
      parseField(field, scope);
    } else if (parent == null || !acceptsNewField(parent, name)) {
      parser.skipChildren();
    } else if (parser.currentToken() == JsonToken.START_ARRAY) {
      SchemaField arrayField = requireNonNull(dynamicFields).tryAddArrayField(parent, name);
      if (arrayField != null) {
        parseField(arrayField, scope);
        return;
      }
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        parseUnresolved(parent, List.of(name), scope);
      }
    } else if (parser.currentToken() != JsonToken.VALUE_NULL) {
      SchemaField added = requireNonNull(dynamicFields).addField(parent, name, parser);
      if (added == null) {
        parser.skipChildren();
      } else {
        parseField(added, scope);
      }
    }
  }

  /** Returns the object that holds the last segment, or null if the value is not to be indexed. */
  private @Nullable SchemaField resolveParent(
      SchemaField object, List<String> segments, boolean allowNested) throws IOException {
    SchemaField parent = object;
    for (String segment : segments.subList(0, segments.size() - 1)) {
      SchemaField child = findProperty(parent, segment);
      if (child == null) {
        if (!acceptsNewField(parent, segment)) {
          return null;
        }
        child = requireNonNull(dynamicFields).addObject(parent, segment);
        if (child == null) {
          return null;
        }
      }
      if (child.getType() != FieldType.OBJECT
          && !(allowNested && child.getType() == FieldType.NESTED)) {
        if (isSkipped(Reason.REFUSED, findContainerOffset())) {
          return null;
        }
        throw MappingErrors.createParsingError(
            "Could not dynamically add mapping for field ["
                + String.join(".", segments)
                + "]. Existing mapping for ["
                + child.getPath()
                + "] must be of type object but found ["
                + child.getMapping().getTypeName()
                + "].");
      }
      if (!child.enabled) {
        return null;
      }
      parent = child;
    }
    return parent;
  }

  private @Nullable SchemaField findProperty(SchemaField object, String name) {
    SchemaField field = object.properties.get(name);
    return field != null || dynamicFields == null ? field : dynamicFields.findField(object, name);
  }

  private boolean acceptsNewField(SchemaField object, String name) throws IOException {
    if (isSkipped(
            object.dynamic.startsWith("strict") ? Reason.REFUSED : Reason.UNMAPPED,
            findContainerOffset())
        || dynamicFields == null) {
      return false;
    }
    if (FieldNames.isMetadataField(FieldNames.joinPath(object.getPath(), name))) {
      throw MappingErrors.createParsingError(
          "Field ["
              + name
              + "] is a metadata field and cannot be added inside a document. Use the index API request parameters.");
    }
    if (object.dynamic.equals("strict")) {
      throw DynamicFields.createStrictFailure(object, name);
    }
    return !object.dynamic.equals("false");
  }

  private void parseField(SchemaField field, Scope scope) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_ARRAY && !field.getHandler().isStructured()) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        parseField(field, scope);
      }
    } else if (!field.getType().isContainer()) {
      valueParser.startSourceField(field);
      parseLeaf(field, scope);
      for (String targetPath : field.copyToPaths) {
        copyValue(targetPath, scope);
      }
    } else if (token == JsonToken.START_OBJECT) {
      if (field.getType() == FieldType.NESTED && field.enabled) {
        parseNestedObject(field, scope);
      } else {
        parseObject(field, scope);
      }
    } else if (token != JsonToken.VALUE_NULL && field.enabled) {
      if (isSkipped(Reason.REFUSED, NO_CONTAINER)) {
        markIgnored(field, scope);
        return;
      }
      throw MappingErrors.createParsingError(
          "object mapping for ["
              + field.getPath()
              + "] tried to parse field ["
              + field.getMapping().getName()
              + "] as object, but found a concrete value");
    }
  }

  private void parseNestedObject(SchemaField field, Scope parentScope) throws IOException {
    if (budgets != null && !budgets.tryReserve(field, 0)) {
      parser.skipChildren();
      return;
    }
    valueParser.countNestedObject(field);
    Document document = parentScope.document() == null ? null : new Document();
    parseObject(field, parentScope.createChild(field, document));
    if (document != null) {
      LuceneFields.addMarker(document, IndexSchema.NESTED_PATH_FIELD, field.getPath());
      nestedDocuments.add(document);
    }
  }

  private void parseLeaf(SchemaField field, Scope scope) throws IOException {
    long containerOffset = findContainerOffset();
    if (field.getType() == FieldType.ALIAS) {
      if (!isSkipped(Reason.REFUSED, containerOffset)) {
        throw MappingErrors.createParsingError(
            "Cannot write to a field alias [" + field.getPath() + "].");
      }
      parser.skipChildren();
      markIgnored(field, scope);
      return;
    }
    boolean scalar = containerOffset == NO_CONTAINER;
    if (dynamicFields != null) {
      dynamicFields.recordValue(field, parser);
    }
    try {
      if (budgets == null || budgets.tryReserve(field, scalar ? parser.getTextLength() : 0)) {
        parseValue(field, scope);
      } else {
        parser.skipChildren();
      }
    } catch (WulanException cause) {
      if (dynamicFields != null && MemoryBudget.isTransientRejection(cause.getFailure())) {
        throw cause; // The value can be valid, and the client retries a 429.
      }
      if (!(scalar ? field.ignoreMalformed : field.ignoresObjects)
          && !isSkipped(Reason.REFUSED, containerOffset)) {
        throw createValueFailure(field, id, scalar ? parser.getText() : "{...}", cause);
      }
      parser.skipChildren();
      valueParser.countValue(field, 0);
      markIgnored(field, scope);
    }
    for (int i = 0; scalar && i < field.multiFields.size(); i++) {
      parseLeaf(field.multiFields.get(i), scope);
    }
  }

  private void parseValue(SchemaField field, Scope scope) throws IOException {
    if (scope.includingScopes().isEmpty()) {
      parseValue(field, scope.document());
      return;
    }
    Document values = scope.document() == null ? null : new Document();
    valueParser.setCopyCount(1 + scope.includingScopes().size());
    try {
      parseValue(field, values);
    } finally {
      valueParser.setCopyCount(1);
    }
    if (values != null) {
      values.forEach(requireNonNull(scope.document())::add);
      scope
          .includingScopes()
          .forEach(including -> values.forEach(requireNonNull(including.document())::add));
    }
  }

  private void parseValue(SchemaField field, @Nullable Document document) throws IOException {
    StepBudget separateBudget =
        (field.isAnalyzed() || field.normalized) && parser.currentToken().isScalarValue()
            ? refusalPolicy.findSeparateBudget(parser, field)
            : null;
    if (separateBudget == null) {
      valueParser.parseValue(parser, field, document);
    } else {
      separateBudget.runInSharedScope(
          () -> {
            valueParser.parseValue(parser, field, document);
            return true;
          });
    }
  }

  /** Returns the offset of the object or array that starts at the current token. */
  private long findContainerOffset() {
    return parser.currentToken().isScalarValue()
        ? NO_CONTAINER
        : parser.currentTokenLocation().getByteOffset();
  }

  /** Returns whether the refused container at an offset, or else the current scalar, is skipped. */
  private boolean isSkipped(Reason reason, long containerOffset) throws IOException {
    return refusalPolicy.skipsValue(reason, parser, containerOffset);
  }

  private static void markIgnored(SchemaField field, Scope scope) {
    if (scope.parent() != null) {
      markIgnored(field, scope.parent());
    } else if (scope.document() != null) {
      LuceneFields.addMarker(scope.document(), IndexSchema.IGNORED_FIELD, field.getPath());
    }
  }

  /**
   * Indexes the current scalar in a {@code copy_to} target, in the document that the target belongs
   * to.
   */
  private void copyValue(String targetPath, Scope scope) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == null || !token.isScalarValue()) {
      return;
    }
    SchemaField target = schema.findField(targetPath);
    if (target == null) {
      List<String> segments = FieldNames.splitName(targetPath);
      SchemaField parent = resolveParent(schema.getRoot(), segments, true);
      target = parent == null ? null : findProperty(parent, segments.getLast());
      if (target == null) {
        if (parent == null
            || token == JsonToken.VALUE_NULL
            || !acceptsNewField(parent, segments.getLast())) {
          return;
        }
        target = requireNonNull(dynamicFields).addField(parent, segments.getLast(), parser);
        if (target == null) {
          return;
        }
      }
    }
    Scope targetScope = scope;
    while (targetScope != null
        && !Objects.equals(targetScope.nestedPath(), target.getNestedPath())) {
      targetScope = targetScope.parent();
    }
    if (targetScope == null || target.getType().isContainer()) {
      if (isSkipped(Reason.REFUSED, NO_CONTAINER)) {
        return;
      }
      throw MappingErrors.createParsingError(
          "[copy_to] target ["
              + targetPath
              + "] must be a field of the same or an enclosing document");
    }
    parseLeaf(target, targetScope);
  }
}
