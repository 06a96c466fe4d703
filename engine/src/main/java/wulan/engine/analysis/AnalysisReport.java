package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;
import wulan.api.document.AnalyzeRequest;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.state.index.IndexSettings;

/** Builds the response of one {@code _analyze} request. */
public final class AnalysisReport {
  private static final Set<String> STANDARD_ATTRIBUTES =
      Set.of("term", "startOffset", "endOffset", "positionIncrement", "type");

  /** The heap that building a component takes for each character or pair of synonyms. */
  private static final long BYTES_PER_DEFINITION_UNIT = 16;

  private static final long BYTES_PER_TOKEN = 512;
  private static final long BYTES_PER_EXPLAINED_TOKEN = 1024;

  /** An explained token also shows its bytes in hexadecimal. */
  private static final long EXPLAINED_BYTES_PER_CHARACTER = 4;

  /** A unit of work is one character in one stage. */
  private static final long MAX_WORK_COUNT = 50_000_000;

  /** Starting a stage for a text costs as much as this many characters. */
  private static final long WORK_PER_TEXT = 256;

  private static final int CHARACTERS_PER_TOKEN = 8;

  private final IndexAnalyzers analyzers;
  private final AnalyzeRequest request;
  private final int maxTokenCount;

  public AnalysisReport(IndexAnalyzers analyzers, AnalyzeRequest request, int maxTokenCount) {
    this.analyzers = analyzers;
    this.request = request;
    this.maxTokenCount = maxTokenCount;
  }

  /** Analyzes with the components that the request names, or else with the default analyzer. */
  public JsonNode analyzeWithComponents() {
    if (request.normalizer() != null) {
      return analyzeWith(analyzers.getNormalizer(request.normalizer()), 0);
    }
    if (request.tokenizer() == null
        && request.charFilters().isEmpty()
        && request.tokenFilters().isEmpty()) {
      String name =
          Objects.requireNonNullElse(
              request.analyzer(), analyzers.isConfigured("default") ? "default" : "standard");
      NamedAnalyzer analyzer = analyzers.getAnalyzer(name);
      return analyzeWith(
          analyzer, analyzers.isConfigured(name) ? analyzer.positionIncrementGap() : 0);
    }
    TaskMemory.reserveBytes(
        BYTES_PER_DEFINITION_UNIT
            * DefinitionLimits.checkChain(
                analyzers.getSettings(),
                request.charFilters(),
                Stream.ofNullable(request.tokenizer()).toList(),
                request.tokenFilters()));
    NamedAnalyzer custom =
        request.tokenizer() == null
            ? analyzers.createNormalizerChain(
                "_custom", request.charFilters(), request.tokenFilters())
            : analyzers.createChain(
                "_custom", request.charFilters(), request.tokenizer(), request.tokenFilters());
    try (Analyzer _ = custom.analyzer()) {
      return analyzeWith(custom, custom.positionIncrementGap());
    }
  }

  /**
   * Analyzes with {@code analyzer}; {@code positionGap} separates the tokens of successive texts.
   */
  public JsonNode analyzeWith(NamedAnalyzer analyzer, int positionGap) {
    return TaskMemory.runStep(() -> buildReport(analyzer, positionGap));
  }

  private JsonNode buildReport(NamedAnalyzer analyzer, int positionGap) {
    checkWork(analyzer);
    ObjectNode response = Json.createObject();
    try {
      if (!request.explain()) {
        addTokens(response, analyzer.analyzer(), positionGap);
      } else if (analyzer.analyzer() instanceof ChainAnalyzer chain
          && (analyzer.name().equals("_custom") || analyzers.isConfigured(analyzer.name()))) {
        explainStages(
            response.putObject("detail").put("custom_analyzer", true), chain, positionGap);
      } else {
        addTokens(
            response
                .putObject("detail")
                .put("custom_analyzer", false)
                .putObject("analyzer")
                .put("name", analyzer.name()),
            analyzer.analyzer(),
            positionGap);
      }
    } catch (IOException
        | IllegalArgumentException
        | IllegalStateException
        | IndexOutOfBoundsException exception) {
      throw WulanException.createIllegalArgument(
          "analyzer [" + analyzer.name() + "] failed: " + exception);
    }
    return response;
  }

  /** Texts without tokens and character filters take no steps of a {@code StepBudget}. */
  private void checkWork(NamedAnalyzer analyzer) {
    long workCount =
        request.texts().stream().mapToLong(text -> WORK_PER_TEXT + text.length()).sum();
    if (analyzer.analyzer() instanceof ChainAnalyzer chain) {
      int tokenFilterCount = chain.getTokenFilters().size();
      workCount *= 1 + chain.getCharFilters().size() + tokenFilterCount / CHARACTERS_PER_TOKEN;
      workCount *= request.explain() ? tokenFilterCount + 2 : 1;
    }
    if (workCount > MAX_WORK_COUNT) {
      throw WulanException.createIllegalArgument(
          "the filters of an _analyze request can read at most %d characters together, but would read about %d"
              .formatted(MAX_WORK_COUNT, workCount));
    }
  }

  private void explainStages(ObjectNode detail, ChainAnalyzer chain, int positionGap)
      throws IOException {
    ArrayNode charFilters = detail.putArray("charfilters");
    List<String> texts = new ArrayList<>(request.texts());
    for (ChainAnalyzer.Stage<Reader> stage : chain.getCharFilters()) {
      for (int i = 0; i < texts.size(); i++) {
        try (Reader filtered = stage.wrapper().apply(new StringReader(texts.get(i)))) {
          texts.set(i, filtered.readAllAsString());
          TaskMemory.reserveBytes(texts.get(i).length());
        }
      }
      texts.forEach(
          charFilters.addObject().put("name", stage.name()).putArray("filtered_text")::add);
    }
    ObjectNode tokenizer = detail.putObject("tokenizer").put("name", chain.getTokenizerName());
    ArrayNode tokenFilters = detail.putArray("tokenfilters");
    for (int filterCount = 0; filterCount <= chain.getTokenFilters().size(); filterCount++) {
      List<ChainAnalyzer.Stage<TokenStream>> stages =
          chain.getTokenFilters().subList(0, filterCount);
      try (Analyzer prefix = chain.withTokenFilters(stages)) {
        addTokens(
            stages.isEmpty()
                ? tokenizer
                : tokenFilters.addObject().put("name", stages.getLast().name()),
            prefix,
            positionGap);
      }
    }
  }

  private void addTokens(ObjectNode parent, Analyzer analyzer, int positionGap) throws IOException {
    ArrayNode tokens = parent.putArray("tokens");
    long position = -1;
    int baseOffset = 0;
    for (String text : request.texts()) {
      try (TokenStream stream = analyzer.tokenStream("", text)) {
        CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
        OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
        PositionIncrementAttribute increment =
            stream.addAttribute(PositionIncrementAttribute.class);
        PositionLengthAttribute length = stream.addAttribute(PositionLengthAttribute.class);
        TypeAttribute type = stream.addAttribute(TypeAttribute.class);
        stream.reset();
        while (stream.incrementToken()) {
          if (tokens.size() == maxTokenCount) {
            throw WulanException.createIllegalArgument(
                "The number of tokens produced by calling _analyze has exceeded the allowed maximum of ["
                    + maxTokenCount
                    + "]. This limit can be set by changing the ["
                    + IndexSettings.MAX_ANALYZED_TOKEN_COUNT.key()
                    + "] index level setting.");
          }
          TaskMemory.reserveBytes(
              request.explain()
                  ? BYTES_PER_EXPLAINED_TOKEN + EXPLAINED_BYTES_PER_CHARACTER * term.length()
                  : BYTES_PER_TOKEN + term.length());
          position += increment.getPositionIncrement();
          ObjectNode token =
              tokens
                  .addObject()
                  .put("token", term.toString())
                  .put("start_offset", baseOffset + offsets.startOffset())
                  .put("end_offset", baseOffset + offsets.endOffset())
                  .put("type", type.type())
                  .put("position", position);
          if (length.getPositionLength() > 1) {
            token.put("positionLength", length.getPositionLength());
          }
          if (request.explain()) {
            stream.reflectWith((_, name, value) -> addAttribute(token, name, value));
          }
        }
        stream.end();
        baseOffset += offsets.endOffset() + 1;
        position += (long) increment.getPositionIncrement() + positionGap;
      }
    }
  }

  private void addAttribute(ObjectNode token, String name, @Nullable Object value) {
    if (!STANDARD_ATTRIBUTES.contains(name)
        && (request.attributeNames().isEmpty()
            || request.attributeNames().stream().anyMatch(name::equalsIgnoreCase))) {
      token.putPOJO(
          name,
          value == null || value instanceof Number || value instanceof Boolean
              ? value
              : value.toString());
    }
  }
}
