package wulan.engine.query;

import java.io.IOException;
import java.util.function.DoubleUnaryOperator;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.Bits;
import wulan.api.query.Query.RankFeature;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.state.mapping.TypeVariant;

/**
 * Scores documents by a {@code rank_feature} field, with the formulas and the precision of Lucene's
 * {@code FeatureField}. An instance stands for a saturation without a pivot, and rewrites to one
 * whose pivot is about the geometric mean of the shard's live values.
 */
public final class RankFeatureQuery extends Query {
  /** A feature keeps 9 significant bits. */
  private static final int DROPPED_BIT_COUNT = 15;

  private final SchemaField field;
  private final RankFeature request;
  private final boolean positive;

  private RankFeatureQuery(SchemaField field, RankFeature request) {
    this.field = field;
    this.request = request;
    positive = field.getMapping().getBoolean("positive_score_impact", true);
  }

  static Query compileQuery(SchemaField field, RankFeature request) {
    if (field.getMapping().findVariant() != TypeVariant.RANK_FEATURE) {
      throw WulanException.createIllegalArgument(
          "[rank_feature] query only works on [rank_feature] fields, not [%s]"
              .formatted(field.getMapping().getTypeName()));
    }
    RankFeatureQuery query = new RankFeatureQuery(field, request);
    if (request.function() == RankFeature.Function.LOG && !query.positive) {
      throw WulanException.createIllegalArgument(
          "Cannot use the [log] function with a field that has a negative score impact as it would trigger negative scores");
    }
    return request.function() == RankFeature.Function.SATURATION && request.parameter() == 0
        ? query
        : query.createScoredQuery(request.parameter());
  }

  private Query createScoredQuery(float parameter) {
    double exponent = request.exponent();
    double poweredPivot = Math.pow(parameter, exponent);
    DoubleUnaryOperator formula =
        switch (request.function()) {
          case SATURATION -> value -> 1 - parameter / ((float) value + parameter);
          case LOG -> value -> Math.log(parameter + (float) value);
          case SIGMOID -> value -> 1 - poweredPivot / (Math.pow(value, exponent) + poweredPivot);
          case LINEAR -> value -> value;
        };
    return ScoreFunctions.scoreValues(
        request,
        field.getPath(),
        () ->
            request.function()
                + " function on the feature "
                + field.getPath()
                + ", with parameter "
                + parameter,
        reader -> {
          SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field.getPath());
          return doc ->
              values.advanceExact(doc) ? formula.applyAsDouble(decodeFeature(readCode(values))) : 0;
        },
        request.function() == RankFeature.Function.LOG
            || request.function() == RankFeature.Function.LINEAR);
  }

  /** Returns the leading bits of the current document's best feature. */
  private int readCode(SortedNumericDocValues values) throws IOException {
    int code = 0;
    for (int i = values.docValueCount(); i > 0; i--) {
      float value = (float) field.toDouble(values.nextValue());
      code =
          Math.max(code, Float.floatToIntBits(positive ? value : 1 / value) >>> DROPPED_BIT_COUNT);
    }
    return code;
  }

  private static float decodeFeature(int code) {
    return Float.intBitsToFloat(code << DROPPED_BIT_COUNT);
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    long codeSum = 0;
    long documentCount = 0;
    for (LeafReaderContext leaf : searcher.getIndexReader().leaves()) {
      Bits liveDocs = leaf.reader().getLiveDocs();
      SortedNumericDocValues values = DocValues.getSortedNumeric(leaf.reader(), field.getPath());
      for (int doc = values.nextDoc();
          doc != DocIdSetIterator.NO_MORE_DOCS;
          doc = values.nextDoc()) {
        if (liveDocs == null || liveDocs.get(doc)) {
          codeSum += readCode(values);
          documentCount++;
        }
      }
    }
    return createScoredQuery(
        documentCount == 0 ? 1 : decodeFeature((int) (codeSum / documentCount)));
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return "rank_feature(" + field.getPath() + ")";
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RankFeatureQuery query && request.equals(query.request);
  }

  @Override
  public int hashCode() {
    return request.hashCode();
  }
}
