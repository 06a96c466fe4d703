package wulan.engine.aggregation;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.ValueFormat;
import wulan.engine.query.Regexps;
import wulan.runtime.WulanException;

/** Applies a terms aggregation's {@code include} and {@code exclude} to a reader's values. */
final class TermPredicate implements LongPredicate {
  private final AggregationType.TermFilter filter;
  private final ValueReader reader;
  private final @Nullable Automaton includePattern;
  private final @Nullable Automaton excludePattern;
  private final @Nullable Set<Object> includedKeys;
  private final Set<Object> excludedKeys;

  /** For strings, whose values are small consecutive numbers, the decisions made so far. */
  private final BitSet tested = new BitSet();

  private final BitSet accepted = new BitSet();

  TermPredicate(AggregationType.TermFilter filter, ValueReader reader) {
    this.filter = filter;
    this.reader = reader;
    includePattern = compilePattern(filter.includePattern(), reader.format);
    excludePattern = compilePattern(filter.excludePattern(), reader.format);
    includedKeys =
        filter.includeValues() == null ? null : parseKeys(filter.includeValues(), reader);
    excludedKeys = parseKeys(filter.excludeValues(), reader);
  }

  @Override
  public boolean test(long value) {
    if (!reader.hasStringKeys()) {
      return acceptsKey(reader.toKey(value));
    } else if (!tested.get((int) value)) {
      tested.set((int) value);
      accepted.set((int) value, acceptsKey(reader.toKey(value)));
    }
    return accepted.get((int) value);
  }

  private boolean acceptsKey(Object key) {
    return (includedKeys == null || includedKeys.contains(key))
        && !excludedKeys.contains(key)
        && (includePattern == null || Operations.run(includePattern, key.toString()))
        && (excludePattern == null || !Operations.run(excludePattern, key.toString()))
        && (filter.partitionCount() == 1
            || Math.floorMod(
                    StringHelper.murmurhash3_x86_32(new BytesRef(key.toString()), 31),
                    filter.partitionCount())
                == filter.partition());
  }

  /** A text names the rounded number of indexed values, and the exact one of {@code missing}. */
  private static Set<Object> parseKeys(List<String> texts, ValueReader reader) {
    return texts.stream()
        .flatMap(text -> Stream.of(reader.parseKey(text), reader.parseIndexedKey(text)))
        .collect(Collectors.toSet());
  }

  private static @Nullable Automaton compilePattern(@Nullable String pattern, ValueFormat format) {
    if (pattern != null
        && format.kind() != ValueFormat.Kind.STRING
        && format.kind() != ValueFormat.Kind.UNMAPPED) {
      throw WulanException.createIllegalArgument(
          "[include] and [exclude] take regular expressions only on string fields; use an array of values");
    }
    return pattern == null ? null : Regexps.compilePattern(pattern);
  }
}
