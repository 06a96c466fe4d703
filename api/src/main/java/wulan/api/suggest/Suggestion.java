package wulan.api.suggest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/**
 * The result of one {@link Suggester} on some shards. A list of them is parallel to the suggesters.
 */
public record Suggestion(List<Entry> entries) {
  private static final int BYTES_PER_OPTION = 96;

  /**
   * A token of the text, or the whole text.
   *
   * @param cutoffScore an option of any shard must score more than this
   */
  public record Entry(
      String text, int offset, int length, double cutoffScore, List<Option> options) {
    public long estimateBytes() {
      long byteCount = BYTES_PER_OPTION + (long) text.length();
      for (Option option : options) {
        byteCount +=
            BYTES_PER_OPTION
                + option.text.length()
                + (option.highlighted == null ? 0L : option.highlighted.length());
      }
      return byteCount;
    }
  }

  /** {@code frequency} is 0 for a phrase, and only a phrase can have the last two components. */
  public record Option(
      String text,
      float score,
      long frequency,
      @Nullable String highlighted,
      @Nullable Boolean collateMatch) {
    private Option mergeOption(Option other) {
      return new Option(
          text,
          Math.max(score, other.score),
          frequency + other.frequency,
          score >= other.score ? highlighted : other.highlighted,
          Boolean.TRUE.equals(collateMatch) ? collateMatch : other.collateMatch);
    }
  }

  /** Returns the order of options, best first. */
  public static Comparator<Option> getOptionOrder(boolean sortsByFrequency) {
    Comparator<Option> byScore = Comparator.comparingDouble(Option::score).reversed();
    Comparator<Option> byFrequency = Comparator.comparingLong(Option::frequency).reversed();
    return (sortsByFrequency
            ? byFrequency.thenComparing(byScore)
            : byScore.thenComparing(byFrequency))
        .thenComparing(Option::text);
  }

  /** Merges the results of disjoint sets of shards, and drops no option. A part can be empty. */
  public static List<Suggestion> mergeParts(List<List<Suggestion>> parts) {
    List<List<Suggestion>> presentParts = parts.stream().filter(part -> !part.isEmpty()).toList();
    if (presentParts.size() <= 1) {
      return presentParts.isEmpty() ? List.of() : presentParts.getFirst();
    }
    return IntStream.range(0, presentParts.getFirst().size())
        .mapToObj(
            index -> mergeSuggestions(presentParts.stream().map(part -> part.get(index)).toList()))
        .toList();
  }

  private static Suggestion mergeSuggestions(List<Suggestion> parts) {
    List<Entry> merged = new ArrayList<>();
    List<Entry> firstEntries = parts.getFirst().entries;
    for (Suggestion part : parts) {
      if (!part.listTexts().equals(parts.getFirst().listTexts())) {
        throw WulanException.createIllegalArgument(
            "the searched indices analyze the text of a term suggester differently, as %s and as %s; set its [analyzer]"
                .formatted(parts.getFirst().listTexts(), part.listTexts()));
      }
    }
    for (Entry first : firstEntries) {
      Map<String, Option> optionsByText = new LinkedHashMap<>();
      double cutoffScore = first.cutoffScore;
      for (Suggestion part : parts) {
        Entry entry = part.entries.get(merged.size());
        cutoffScore = Math.max(cutoffScore, entry.cutoffScore);
        entry.options.forEach(
            option -> optionsByText.merge(option.text, option, Option::mergeOption));
      }
      merged.add(
          new Entry(
              first.text,
              first.offset,
              first.length,
              cutoffScore,
              List.copyOf(optionsByText.values())));
    }
    return new Suggestion(merged);
  }

  private List<String> listTexts() {
    return entries.stream().map(Entry::text).toList();
  }

  /** Returns the options of the response, from the merged results of all shards. */
  public static List<Suggestion> selectBestOptions(
      List<Suggester> suggesters, List<Suggestion> merged) {
    return IntStream.range(0, merged.size())
        .mapToObj(index -> merged.get(index).selectBestOptions(suggesters.get(index)))
        .toList();
  }

  private Suggestion selectBestOptions(Suggester suggester) {
    Comparator<Option> order =
        getOptionOrder(
            suggester.kind() instanceof Suggester.Term(SpellingOptions options)
                && options.sortsByFrequency());
    List<Entry> selected = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      List<Option> options =
          entry.options.stream()
              .filter(option -> option.score > entry.cutoffScore)
              .sorted(order)
              .limit(suggester.size())
              .toList();
      selected.add(new Entry(entry.text, entry.offset, entry.length, entry.cutoffScore, options));
    }
    return new Suggestion(selected);
  }

  /** Estimates the heap that {@code suggestions} take. */
  public static long estimateBytes(List<Suggestion> suggestions) {
    long byteCount = 0;
    for (Suggestion suggestion : suggestions) {
      for (Entry entry : suggestion.entries) {
        byteCount += entry.estimateBytes();
      }
    }
    return byteCount;
  }
}
