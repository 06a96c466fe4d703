package wulan.engine.aggregation.terms;

import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.Automaton;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.ValueFormat;
import wulan.engine.aggregation.source.ValueReader;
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
  private final UnicodeUtil.UTF8CodePoint character = new UnicodeUtil.UTF8CodePoint();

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
    if (!matchesPattern(includePattern, value, true)
        || matchesPattern(excludePattern, value, false)) {
      return false;
    } else if (includedKeys == null && excludedKeys.isEmpty() && filter.partitionCount() == 1) {
      return true;
    }
    Object key = reader.toKey(value);
    return (includedKeys == null || includedKeys.contains(key))
        && !excludedKeys.contains(key)
        && (filter.partitionCount() == 1
            || Math.floorMod(
                    StringHelper.murmurhash3_x86_32(new BytesRef(key.toString()), 31),
                    filter.partitionCount())
                == filter.partition());
  }

  /** Returns {@code defaultResult} without a pattern. Decodes only the characters that it needs. */
  private boolean matchesPattern(@Nullable Automaton pattern, long value, boolean defaultResult) {
    if (pattern == null) {
      return defaultResult;
    }
    BytesRef term = reader.getTermIds().getTerm(value);
    int state = pattern.getNumStates() == 0 ? -1 : 0;
    for (int i = term.offset;
        state >= 0 && i < term.offset + term.length;
        i += character.numBytes) {
      state = pattern.step(state, UnicodeUtil.codePointAt(term.bytes, i, character).codePoint);
    }
    return state >= 0 && pattern.isAccept(state);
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
