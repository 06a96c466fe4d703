package wulan.engine.aggregation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.BytesRef;

/**
 * Small IDs for the terms of one field name, shared by all segments and shards of the process, so
 * that a facet counts into one array. Append-only and thread-safe. The ID 0 means no term.
 */
final class Vocabulary {
  /** A segment with more terms, or a longer one, is read through its doc values. */
  static final int MAX_SEGMENT_TERM_COUNT = 1024;

  static final int MAX_TERM_BYTES = 128;

  /** A larger vocabulary is replaced; existing columns keep the one that they were built with. */
  private static final int MAX_SIZE = 4 * MAX_SEGMENT_TERM_COUNT;

  private static final Cache<String, Vocabulary> BY_FIELD =
      Caffeine.newBuilder().weakValues().build();

  private final Map<BytesRef, Integer> ids = new ConcurrentHashMap<>();
  private volatile String[] terms = new String[64];
  private volatile int size = 1;

  /** Returns the field's current vocabulary, which lives as long as a column or search uses it. */
  static Vocabulary getCurrent(String field) {
    return BY_FIELD
        .asMap()
        .compute(
            field,
            (_, current) ->
                current == null || current.size > MAX_SIZE ? new Vocabulary() : current);
  }

  /** Returns one more than the highest ID. */
  int getSize() {
    return size;
  }

  String getTerm(int id) {
    return terms[id];
  }

  /**
   * Returns the ID of {@code term}, adding it if needed; 0 if it is too long or IDs have run out.
   */
  int addTerm(BytesRef term) {
    Integer id = ids.get(term);
    return id != null ? id : appendTerm(term);
  }

  private synchronized int appendTerm(BytesRef term) {
    int id = size;
    if (ids.containsKey(term) || id > 2 * MAX_SIZE || term.length > MAX_TERM_BYTES) {
      return ids.getOrDefault(term, 0);
    }
    String[] grown = id < terms.length ? terms : Arrays.copyOf(terms, 2 * id);
    grown[id] = term.utf8ToString();
    terms = grown;
    size = id + 1;
    ids.put(BytesRef.deepCopyOf(term), id);
    return id;
  }
}
