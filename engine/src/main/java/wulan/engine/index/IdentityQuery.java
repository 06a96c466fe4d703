package wulan.engine.index;

import org.apache.lucene.search.Query;

/** A query that equals only itself, so that Lucene's rewrites never merge it with another. */
public abstract class IdentityQuery extends Query {
  @Override
  public final boolean equals(Object other) {
    return this == other;
  }

  @Override
  public final int hashCode() {
    return System.identityHashCode(this);
  }
}
