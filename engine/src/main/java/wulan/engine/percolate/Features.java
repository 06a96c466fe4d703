package wulan.engine.percolate;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Hashes what a document can have and a saved search can require. The hashes are stored, so a
 * change needs a new {@link MappingSignatures#RULES_VERSION}. A collision only adds a candidate.
 */
final class Features {
  /** Every document has this feature. */
  static final long ALWAYS = 0;

  private static final long NUMBER_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Features() {}

  static long hashTerm(String field, BytesRef term) {
    return StringHelper.murmurhash3_x64_128(term.bytes, term.offset, term.length, field.hashCode())[
        0];
  }

  /** {@code value} is a sortable long. */
  static long hashNumber(String field, long value) {
    return hashPresence(field) + (value + 1) * NUMBER_MULTIPLIER;
  }

  /** Returns the feature of having any value in the column of {@code field}. */
  static long hashPresence(String field) {
    return hashText(field);
  }

  static long hashText(String text) {
    BytesRef bytes = new BytesRef(text);
    return StringHelper.murmurhash3_x64_128(bytes.bytes, bytes.offset, bytes.length, 0)[0];
  }

  /** Returns the name of the dimension that holds the encoded latitudes of {@code field}. */
  static String getLatitudeDimension(String field) {
    return field + ".lat";
  }

  static String getLongitudeDimension(String field) {
    return field + ".lon";
  }
}
