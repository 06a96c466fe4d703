package wulan.engine.query;

import java.io.IOException;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.Slice;
import wulan.engine.store.MetaFields;

/** Matches one slice of a scroll or point in time, by the hash of each document's ID. */
final class SliceQuery extends MultiTermQuery {
  private final Slice slice;

  SliceQuery(Slice slice) {
    super(MetaFields.ID, CONSTANT_SCORE_REWRITE);
    this.slice = slice;
  }

  @Override
  protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
    return new FilteredTermsEnum(terms.iterator(), false) {
      @Override
      protected AcceptStatus accept(BytesRef id) {
        return Math.floorMod(StringHelper.murmurhash3_x86_32(id, 0), slice.sliceCount())
                == slice.sliceIndex()
            ? AcceptStatus.YES
            : AcceptStatus.NO;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return slice.toString();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SliceQuery query && slice.equals(query.slice);
  }

  @Override
  public int hashCode() {
    return slice.hashCode();
  }
}
