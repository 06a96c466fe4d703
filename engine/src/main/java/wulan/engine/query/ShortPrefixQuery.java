package wulan.engine.query;

import java.io.IOException;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A prefix with a constant score. The executor needs no automaton for it, so one is compiled only
 * when Lucene evaluates or highlights the query. Thread-safe.
 */
public final class ShortPrefixQuery extends MultiTermQuery {
  /** The automaton of a longer prefix counts toward the memory limit of a search's patterns. */
  static final int MAX_PREFIX_BYTES = 32;

  private final Term prefix;
  private volatile @Nullable PrefixQuery compiled;

  /** {@code prefix} is not empty, because Lucene compiles no automaton that accepts every term. */
  ShortPrefixQuery(Term prefix) {
    super(prefix.field(), TermUnionQuery.REWRITE);
    this.prefix = prefix;
  }

  public BytesRef getPrefix() {
    return prefix.bytes();
  }

  private PrefixQuery getCompiled() {
    PrefixQuery result = compiled;
    if (result == null) {
      result = new PrefixQuery(prefix, TermUnionQuery.REWRITE);
      compiled = result;
    }
    return result;
  }

  @Override
  protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
    return getCompiled().getTermsEnum(terms);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    if (visitor.acceptField(field)) {
      visitor.consumeTermsMatching(this, field, () -> getCompiled().getCompiled().runAutomaton);
    }
  }

  @Override
  public String toString(String defaultField) {
    return (field.equals(defaultField) ? "" : field + ":") + prefix.text() + "*";
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ShortPrefixQuery query && prefix.equals(query.prefix);
  }

  @Override
  public int hashCode() {
    return 31 * classHash() + prefix.hashCode();
  }
}
