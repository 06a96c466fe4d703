package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.DocSet;
import wulan.engine.query.NestedDocuments;

/** Matches the top-level documents with a nested document that matches a clause. */
final class NestedFilter extends Matcher {
  private final Matcher child;

  /** {@code child} matches no top-level document. */
  NestedFilter(Matcher child) {
    this.child = child;
  }

  @Override
  Cost getCost() {
    return child.getCost().compareTo(Cost.LUCENE) >= 0 ? child.getCost() : Cost.RANGE;
  }

  @Override
  void bindShard(PlanContext context) throws IOException {
    child.bindShard(context);
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    FixedBitSet parents = context.segment.findRootDocs();
    if (parents == null || !docs.trimSpan()) {
      docs.narrowSpan(0, 0);
      return;
    }
    int firstChild = NestedDocuments.findBlockStart(parents, docs.findNextDoc(0));
    DocSet matches = context.workspace.acquireSet();
    matches.resetSpan(firstChild >> DocSet.BLOCK_SHIFT, docs.getEnd());
    child.narrowSpan(context, matches);
    listChildren(parents, docs, matches);
    if (matches.trimSpan()) {
      child.retainMatches(context, matches);
    }
    retainParents(parents.getBits(), matches, docs);
    context.workspace.returnSet(matches);
  }

  /** Fills the span of {@code children} with the nested documents of {@code docs}. */
  private static void listChildren(FixedBitSet parents, DocSet docs, DocSet children) {
    long[] parentWords = parents.getBits();
    long[] docWords = docs.getShrinkableWords();
    long[] childWords = children.getWords();
    int end = children.getEnd() << DocSet.BLOCK_SHIFT;
    long carry = end < parents.length() && docs.containsDoc(parents.nextSetBit(end)) ? 1 : 0;
    // With the bits reversed, the children follow their parent, and an addition runs through them.
    for (int block = children.getEnd() - 1; block >= children.getStart(); block--) {
      long nested = Long.reverse(~parentWords[block]);
      long candidates =
          block < docs.getStart() ? 0 : Long.reverse(docWords[block] & parentWords[block]);
      long sum = nested + (candidates << 1 | carry);
      childWords[block] = Long.reverse(nested & ~sum);
      carry = (candidates | (nested & ~sum)) >>> 63;
    }
  }

  /** Keeps in {@code docs} the parents of {@code children}. */
  private static void retainParents(long[] parentWords, DocSet children, DocSet docs) {
    long[] docWords = docs.getShrinkableWords();
    long[] childWords = children.getShrinkableWords();
    long carry = 0;
    // Adding any children to a run of nested documents carries into the parent that ends it.
    for (int block = Math.min(children.getStart(), docs.getStart());
        block < docs.getEnd();
        block++) {
      long nested = ~parentWords[block];
      long matched =
          block >= children.getStart() && block < children.getEnd() ? childWords[block] : 0;
      long sum = nested + matched + carry;
      carry = (matched | (nested & ~sum)) >>> 63;
      if (block >= docs.getStart()) {
        docWords[block] &= sum & ~nested;
      }
    }
  }
}
