package wulan.dsl.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.suggest.SpellingOptions;
import wulan.api.suggest.Suggester;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.search.SearchBodyParser;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/** Parses the {@code suggest} of a search. Malformed input is a 400. */
public final class SuggestParser {
  private static final String ERROR_TYPE = "x_content_parse_exception";
  private static final int DEFAULT_SIZE = 5;
  private static final int MAX_SIZE = 1000;
  private static final int MAX_SUGGESTER_COUNT = 100;
  private static final int MAX_GENERATOR_COUNT = 20;
  private static final int MAX_TEXT_LENGTH = 10_000;
  private static final int MAX_TAG_LENGTH = 200;

  private SuggestParser() {}

  public static List<Suggester> parseSuggesters(@Nullable JsonNode json) {
    if (json == null) {
      return List.of();
    }
    JsonOptions options = new JsonOptions("suggest", json);
    String globalText = options.findText("text");
    List<Suggester> suggesters = new ArrayList<>();
    for (String name : options.listKeys()) {
      if (!name.equals("text")) {
        suggesters.add(parseSuggester(name, options.getObject(name), globalText));
        checkSize(options, "suggesters", suggesters.size(), MAX_SUGGESTER_COUNT);
      }
    }
    return suggesters;
  }

  private static Suggester parseSuggester(
      String name, JsonOptions entry, @Nullable String globalText) {
    String ownText = entry.findText("text");
    String text = ownText != null ? ownText : globalText;
    boolean isTerm = entry.findNode("term") != null;
    boolean isPhrase = entry.findNode("phrase") != null;
    if (entry.findNode("completion") != null) {
      throw entry.createFailure(
          "the [completion] suggester is not supported; search a field of edge n-grams instead");
    }
    entry.checkFullyRead();
    if (isTerm == isPhrase) {
      throw entry.createFailure("must have either [term] or [phrase]");
    } else if (text == null) {
      throw SearchBodyParser.createShardsFailure("The required text option is missing");
    }
    checkSize(entry, "characters of [text]", text.length(), MAX_TEXT_LENGTH);
    JsonOptions options = entry.getObject(isTerm ? "term" : "phrase");
    String field = options.getString("field");
    int size = options.getInt("size", DEFAULT_SIZE, 1, MAX_SIZE);
    Suggester suggester =
        new Suggester(
            name,
            text,
            field,
            options.findString("analyzer"),
            size,
            options.getInt("shard_size", Math.max(size, DEFAULT_SIZE), 1, MAX_SIZE),
            isTerm ? new Suggester.Term(parseSpelling(options)) : parsePhrase(options, field));
    options.checkFullyRead();
    return suggester;
  }

  private static SpellingOptions parseSpelling(JsonOptions options) {
    return new SpellingOptions(
        options.getEnum("suggest_mode", SpellingOptions.Mode.MISSING),
        options.getFloat("accuracy", 0.5f, 1),
        options.getChoice("sort", "score", "frequency").equals("frequency"),
        options.getEnum("string_distance", SpellingOptions.Distance.INTERNAL),
        options.getInt("max_edits", 2, 1, 2),
        options.getInt("max_inspections", 5, 1),
        parseFrequency(options, "max_term_freq", 0.01f),
        options.getInt("prefix_length", 1, 0),
        options.getInt("min_word_length", 4, 1),
        parseFrequency(options, "min_doc_freq", 0));
  }

  private static float parseFrequency(JsonOptions options, String key, float defaultValue) {
    float frequency = options.getFloat(key, defaultValue, Float.MAX_VALUE);
    if (frequency > 1 && frequency != Math.floor(frequency)) {
      throw WulanException.createIllegalArgument(
          "[" + key + "] must be below 1 or an integer, but was [" + frequency + "]");
    }
    return frequency;
  }

  private static Suggester.Phrase parsePhrase(JsonOptions options, String field) {
    List<Suggester.Generator> generators =
        JsonOptions.toList(options.findNode("direct_generator"), SuggestParser::parseGenerator);
    checkSize(options, "generators", generators.size(), MAX_GENERATOR_COUNT);
    JsonOptions highlight = options.getObject("highlight");
    String preTag = highlight.findString("pre_tag");
    String postTag = highlight.findString("post_tag");
    highlight.checkFullyRead();
    if ((preTag == null) != (postTag == null)) {
      throw WulanException.createIllegalArgument(
          "[highlight] must have both [pre_tag] and [post_tag]");
    }
    String separator = options.getString("separator", " ");
    checkSize(
        options,
        "characters of tags and [separator]",
        (preTag + postTag + separator).length(),
        MAX_TAG_LENGTH);
    return new Suggester.Phrase(
        generators.isEmpty()
            ? List.of(parseGenerator(Json.createObject().put("field", field)))
            : generators,
        parseSmoothing(options.getObject("smoothing")),
        options.findNode("gram_size") == null ? 0 : options.getInt("gram_size", 0, 1),
        parsePositive(options, "real_word_error_likelihood", 0.95f),
        options.getFloat("confidence", 1, Float.MAX_VALUE),
        parsePositive(options, "max_errors", 0.5f),
        separator,
        options.getBoolean("force_unigrams", true),
        options.getInt("token_limit", 10, 1),
        preTag,
        postTag,
        options.findNode("collate") == null
            ? null
            : CollationParser.parseCollation(options.getObject("collate")));
  }

  private static float parsePositive(JsonOptions options, String key, float defaultValue) {
    float value = options.getFloat(key, defaultValue, Float.MAX_VALUE);
    if (value == 0) {
      throw WulanException.createIllegalArgument("[" + key + "] must be greater than 0");
    }
    return value;
  }

  private static Suggester.Generator parseGenerator(JsonNode json) {
    JsonOptions options = new JsonOptions("direct_generator", json, ERROR_TYPE);
    Suggester.Generator generator =
        new Suggester.Generator(
            options.getString("field"),
            options.getInt("size", DEFAULT_SIZE, 1, MAX_SIZE),
            parseSpelling(options),
            options.findString("pre_filter"),
            options.findString("post_filter"));
    options.checkFullyRead();
    return generator;
  }

  private static Suggester.Smoothing parseSmoothing(JsonOptions models) {
    String name = models.listKeys().stream().findFirst().orElse("stupid_backoff");
    JsonOptions options = models.getObject(name);
    Suggester.Smoothing smoothing =
        switch (name) {
          case "stupid_backoff" ->
              new Suggester.StupidBackoff(options.getFloat("discount", 0.4f, Float.MAX_VALUE));
          case "laplace" -> new Suggester.Laplace(options.getFloat("alpha", 0.5f, Float.MAX_VALUE));
          case "linear", "linear_interpolation" -> parseInterpolation(options);
          default ->
              throw WulanException.createIllegalArgument(
                  "[smoothing] has the unknown model [" + name + "]");
        };
    options.checkFullyRead();
    models.checkFullyRead();
    return smoothing;
  }

  private static Suggester.Smoothing parseInterpolation(JsonOptions options) {
    double unigram = options.getFloat("unigram_lambda", 0, 1);
    double bigram = options.getFloat("bigram_lambda", 0, 1);
    double trigram = options.getFloat("trigram_lambda", 0, 1);
    double sum = unigram + bigram + trigram;
    if (Math.abs(sum - 1) > 0.001) {
      throw WulanException.createIllegalArgument(
          "the lambdas of linear smoothing must add up to 1, but their sum was " + (float) sum);
    }
    return new Suggester.LinearInterpolation(unigram / sum, bigram / sum, trigram / sum);
  }

  private static void checkSize(JsonOptions options, String subject, int size, int maxSize) {
    if (size > maxSize) {
      throw options.createFailure(
          "can have at most " + maxSize + " " + subject + ", but had " + size);
    }
  }
}
