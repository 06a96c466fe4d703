package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import wulan.api.document.ByteSearch;
import wulan.api.search.ValueOrder;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.engineapi.document.TermVectorAnalyzer;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.FieldType;

/** Serves {@code _termvectors} by analyzing the source, because no segment stores term vectors. */
public record SchemaTermVectorAnalyzer(IndexSchemas schemas) implements TermVectorAnalyzer {
  @Override
  public SortedMap<String, TermVector> analyzeSource(
      IndexMetadata index,
      byte[] source,
      List<String> patterns,
      Map<String, String> analyzerNames,
      int maxTokenCount) {
    IndexSchema schema = schemas.getSchema(index);
    SortedMap<String, SchemaField> fieldsByPath = new TreeMap<>();
    for (String pattern : patterns.isEmpty() ? List.of("*") : patterns) {
      for (SchemaField field : schema.findFieldsByName(pattern).values()) {
        if (field.getType().isString()
            && !field.getHandler().isStructured()
            && field.isIndexed()
            && field.getNestedPath() == null
            && !(patterns.isEmpty() && getVectorOption(field).equals("no"))) {
          fieldsByPath.put(field.getPath(), field);
        }
      }
    }
    TaskMemory.reserveBytes(ByteSearch.estimateTreeBytes(source));
    JsonNode json = SourceJson.parseWithNumberText(source);
    SortedMap<String, TermVector> vectors = new TreeMap<>();
    int tokenCount = 0;
    for (SchemaField field : fieldsByPath.values()) {
      String analyzerName = analyzerNames.get(field.getPath());
      NamedAnalyzer analyzer =
          analyzerName == null
              ? field.getIndexAnalyzer()
              : schema.getAnalyzers().getAnalyzer(analyzerName);
      VectorBuilder builder = new VectorBuilder(maxTokenCount - tokenCount);
      SortedMap<String, List<Occurrence>> terms =
          StepBudget.runInRequestScope(
              () ->
                  builder.analyzeValues(
                      field,
                      analyzer,
                      new SourceFieldReader(schema, field, null).readValues(json)));
      tokenCount += builder.tokenCount;
      if (!terms.isEmpty()) {
        vectors.put(
            field.getPath(),
            new TermVector(
                field.getType() != FieldType.TEXT,
                analyzerName == null ? getVectorOption(field) : "no",
                terms));
      }
    }
    return vectors;
  }

  private static String getVectorOption(SchemaField field) {
    return Objects.requireNonNullElse(field.getMapping().findString("term_vector"), "no");
  }

  /** Numbers the tokens of one field's values as indexing does. */
  private static final class VectorBuilder {
    private final int maxTokenCount;
    private final SortedMap<String, List<Occurrence>> terms =
        new TreeMap<>(ValueOrder::compareStrings);
    private int tokenCount;
    private int position = -1;
    private int baseOffset;

    VectorBuilder(int maxTokenCount) {
      this.maxTokenCount = maxTokenCount;
    }

    SortedMap<String, List<Occurrence>> analyzeValues(
        SchemaField field, NamedAnalyzer analyzer, JsonNode values) {
      for (JsonNode value : values) {
        try (TokenStream stream =
            analyzer.analyzer().tokenStream(field.getPath(), value.asText())) {
          addTokens(stream);
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        } catch (IllegalArgumentException | IllegalStateException exception) {
          throw WulanException.createIllegalArgument(
              "failed to analyze field [" + field.getPath() + "]: " + exception.getMessage());
        }
        position += field.getType() == FieldType.TEXT ? field.getPositionIncrementGap() : 0;
      }
      return terms;
    }

    private void addTokens(TokenStream stream) throws IOException {
      CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
      OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
      PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        if (++tokenCount > maxTokenCount) {
          throw WulanException.createIllegalArgument(
              "the term vectors of the request have too many tokens; request fewer documents or [fields]");
        }
        position += increment.getPositionIncrement();
        TaskMemory.reserveBytes((long) Character.BYTES * term.length());
        terms
            .computeIfAbsent(term.toString(), _ -> new ArrayList<>(1))
            .add(
                new Occurrence(
                    position,
                    baseOffset + offsets.startOffset(),
                    baseOffset + offsets.endOffset()));
      }
      stream.end();
      position += increment.getPositionIncrement();
      baseOffset += offsets.endOffset() + 1;
    }
  }
}
