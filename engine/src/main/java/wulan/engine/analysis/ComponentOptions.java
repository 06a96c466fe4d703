package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.apache.lucene.analysis.CharArraySet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;
import wulan.runtime.regex.BoundedPattern;
import wulan.state.settings.Settings;

/** The options of one analysis component. An option that no factory reads is an error. */
final class ComponentOptions {
  private final String description;
  private final JsonNode definition;
  private final int analysisVersion;
  private final Set<String> unreadKeys = new TreeSet<>();

  /** {@code description} names the component in messages, as in {@code filter [prefixes]}. */
  ComponentOptions(String description, JsonNode definition, int analysisVersion) {
    this.description = description;
    this.analysisVersion = analysisVersion;
    this.definition = definition;
    definition.fieldNames().forEachRemaining(unreadKeys::add);
  }

  boolean hasOption(String key) {
    return definition.has(key);
  }

  /** As {@link #hasOption}, for an option that analysis version 4 has added. */
  boolean hasNewOption(String key) {
    if (hasOption(key)) {
      requireVersion(4, "option [" + key + "]");
    }
    return hasOption(key);
  }

  boolean hasVersion(int version) {
    return analysisVersion >= version;
  }

  /** Throws a 400 for {@code subject} in an index that a release without it can have to read. */
  void requireVersion(int version, String subject) {
    if (!hasVersion(version)) {
      throw createError(
          "%s needs analysis version %d, but the index has version %d; finalize any upgrade, and then create a new index"
              .formatted(subject, version, analysisVersion));
    }
  }

  /** Returns one of {@code choices}, in lower case. The first is the default. */
  String getChoice(String key, String... choices) {
    String value = getString(key, choices[0]).toLowerCase(Locale.ROOT);
    if (!List.of(choices).contains(value)) {
      throw createError(
          "option [" + key + "] must be one of " + List.of(choices) + ", but was [" + value + "]");
    }
    return value;
  }

  String getString(String key, String defaultValue) {
    unreadKeys.remove(key);
    if (definition.path(key).isContainerNode()) {
      throw createError("option [" + key + "] must be a single value");
    }
    return definition.path(key).asText(defaultValue);
  }

  String getRequiredString(String key) {
    if (!hasOption(key)) {
      throw createError("option [" + key + "] is required");
    }
    return getString(key, "");
  }

  int getInt(String key, int defaultValue) {
    String text = getString(key, Integer.toString(defaultValue));
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException _) {
      throw createError("option [" + key + "] must be an integer, but was [" + text + "]");
    }
  }

  boolean getBoolean(String key, boolean defaultValue) {
    String text = getString(key, Boolean.toString(defaultValue));
    if (!text.equals("true") && !text.equals("false")) {
      throw createError("option [" + key + "] must be true or false, but was [" + text + "]");
    }
    return text.equals("true");
  }

  /**
   * Returns whether lists are read as {@link ListLines}, as they are from analysis version 4 on.
   */
  boolean readsListsAsLines() {
    return analysisVersion >= 4;
  }

  /** Returns an array's elements, or the comma-separated parts of a single value. */
  List<String> getList(String key) {
    return definition.path(key).isTextual()
        ? Settings.splitList(getString(key, ""))
        : getElements(key);
  }

  /** Returns an array's elements unchanged, or a single value as one element. */
  List<String> getElements(String key) {
    unreadKeys.remove(key);
    JsonNode value = definition.path(key);
    return value.isValueNode()
        ? List.of(value.asText())
        : value.valueStream().map(JsonNode::asText).toList();
  }

  List<String> getRequiredElements(String key) {
    if (!hasOption(key)) {
      throw createError(
          "option [" + key + "] is required; reading it from a file is not supported");
    }
    return getElements(key);
  }

  /** Returns the rules of the form {@code a => b}. */
  List<String> getRequiredRules(String key) {
    List<String> elements = getRequiredElements(key);
    return readsListsAsLines() ? ListLines.readRules(elements) : elements;
  }

  List<String> getWords(String key) {
    if (!readsListsAsLines()) {
      return getList(key);
    }
    List<String> lines = ListLines.readWords(getElements(key));
    return definition.path(key).isTextual()
        ? ListLines.readWords(Settings.splitList(String.join(",", lines)))
        : lines;
  }

  /** As {@link #getWords}; before analysis version 3, a single value is one element. */
  List<String> getRequiredWords(String key) {
    List<String> elements = getRequiredElements(key);
    return analysisVersion < 3 ? elements : getWords(key);
  }

  /** As {@link #getRequiredWords}, but an element of one character, such as a space, is kept. */
  List<String> getRequiredCharacters(String key) {
    List<String> elements = getRequiredElements(key);
    if (elements.size() == 1 && CharFilters.unescapeText(elements.getFirst()).length() == 1) {
      return elements;
    }
    return readsListsAsLines()
        ? getList(key).stream()
            .flatMap(
                element ->
                    element.length() == 1
                        ? Stream.of(element)
                        : ListLines.readWords(List.of(element)).stream())
            .toList()
        : getRequiredWords(key);
  }

  /** Returns the words of {@code key}, with names such as {@code _english_} expanded. */
  CharArraySet getStopWords(String key, CharArraySet defaultWords, boolean ignoreCase) {
    if (!hasOption(key)) {
      return new CharArraySet(defaultWords, ignoreCase);
    }
    CharArraySet words = new CharArraySet(16, ignoreCase);
    for (String word : getWords(key)) {
      if (word.length() > 2 && word.startsWith("_") && word.endsWith("_")) {
        Language language = Language.findByName(word.substring(1, word.length() - 1));
        if (language != null) {
          requireVersion(language.firstVersion, "the stop word list [" + word + "]");
          words.addAll(language.getStopWords());
        } else if (!word.equals("_none_")) {
          throw createError("unsupported stop word list [" + word + "]");
        }
      } else {
        words.add(word);
      }
    }
    return words;
  }

  /** Compiles the option {@code pattern} with the option {@code flags}. */
  BoundedPattern getPattern(@Nullable String defaultPattern) {
    int flags = 0;
    for (String flag : getString("flags", "").toUpperCase(Locale.ROOT).split("\\|")) {
      flags |=
          switch (flag.strip()) {
            case "" -> 0;
            case "CASE_INSENSITIVE" -> Pattern.CASE_INSENSITIVE;
            case "MULTILINE" -> Pattern.MULTILINE;
            case "DOTALL" -> Pattern.DOTALL;
            case "UNICODE_CASE" -> Pattern.UNICODE_CASE;
            case "UNIX_LINES" -> Pattern.UNIX_LINES;
            case "LITERAL" -> Pattern.LITERAL;
            case "COMMENTS" -> Pattern.COMMENTS;
            case "UNICODE_CHAR_CLASS", "UNICODE_CHARACTER_CLASS" -> Pattern.UNICODE_CHARACTER_CLASS;
            default -> throw createError("unknown regex flag [" + flag + "]");
          };
    }
    try {
      return BoundedPattern.compilePattern(
          defaultPattern == null
              ? getRequiredString("pattern")
              : getString("pattern", defaultPattern),
          flags);
    } catch (PatternSyntaxException exception) {
      throw createError(String.valueOf(exception.getMessage()));
    }
  }

  /** Throws unless {@code maximum - minimum} is within the index setting {@code settingKey}. */
  void checkDifference(int minimum, int maximum, int limit, String settingKey) {
    if ((long) maximum - minimum > limit) {
      throw createError(
          "the difference between the maximum and minimum size must be less than or equal to: ["
              + limit
              + "] but was ["
              + ((long) maximum - minimum)
              + "]. This limit can be set by changing the ["
              + settingKey
              + "] index level setting.");
    }
  }

  void checkFullyRead() {
    if (!unreadKeys.isEmpty()) {
      throw createError("unsupported options " + unreadKeys);
    }
  }

  WulanException createError(String problem) {
    return WulanException.createIllegalArgument(description + ": " + problem);
  }
}
