package wulan.engine.query;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.SegmentReader;
import wulan.engine.vector.DistanceKernels;
import wulan.engine.vector.VectorColumn;
import wulan.engine.vector.VectorRows;
import wulan.engine.vector.VectorScorer;
import wulan.runtime.WulanException;
import wulan.script.library.VectorValues;
import wulan.state.mapping.VectorFormat;
import wulan.state.mapping.VectorFormat.Space;

/** A script's view of a {@code knn_vector} field in the current document. Used by one thread. */
final class VectorFieldValues extends VectorValues {
  private final SegmentFields owner;
  private final String path;
  private final VectorFormat format;
  private final float[] vector;
  private @Nullable LeafReader reader;
  private @Nullable VectorColumn column;
  private @Nullable VectorScorer scorer;
  private @Nullable Space scorerSpace;

  VectorFieldValues(SegmentFields owner, String path, VectorFormat format) {
    this.owner = owner;
    this.path = path;
    this.format = format;
    vector = new float[format.dimension()];
  }

  @Override
  public int size() {
    return findRow() == VectorColumn.NO_ROW ? 0 : 1;
  }

  @Override
  public List<Float> get(int index) {
    if (index != 0) {
      throw new IndexOutOfBoundsException("field [" + path + "] has one vector, at index 0");
    }
    readVector();
    owner.countDecodedBytes(24 * vector.length);
    return IntStream.range(0, vector.length).mapToObj(i -> vector[i]).toList();
  }

  @Override
  protected void checkQuery(float[] query) {
    VectorRows.checkVector(
        new VectorFormat(format.dimension(), Space.L2, VectorFormat.Encoding.FLOAT), query);
  }

  @Override
  protected float computeMeasure(Measure measure, float[] query) {
    readVector();
    return switch (measure) {
      case SQUARED_DISTANCE -> DistanceKernels.INSTANCE.computeSquaredDistance(query, vector);
      case PRODUCT -> DistanceKernels.INSTANCE.computeProduct(query, vector);
      case COSINE -> getScorer(Space.COSINESIMIL, query).computeCosine(vector);
      case DIFFERENCE_SUM, MAX_DIFFERENCE -> {
        float sum = 0;
        float max = 0;
        for (int i = 0; i < vector.length; i++) {
          float difference = Math.abs(query[i] - vector[i]);
          sum += difference;
          max = difference > max ? difference : max;
        }
        yield measure == Measure.DIFFERENCE_SUM ? sum : max;
      }
      case L2_SCORE -> getScorer(Space.L2, query).computeScore(vector);
      case COSINE_SCORE -> getScorer(Space.COSINESIMIL, query).computeScore(vector);
      case PRODUCT_SCORE -> getScorer(Space.INNERPRODUCT, query).computeScore(vector);
    };
  }

  private VectorScorer getScorer(Space space, float[] query) {
    if (scorer == null || scorerSpace != space || scorer.getQuery() != query) {
      VectorRows.checkVector(
          new VectorFormat(format.dimension(), space, VectorFormat.Encoding.FLOAT), query);
      scorer = new VectorScorer(space, query);
      scorerSpace = space;
    }
    return scorer;
  }

  private void readVector() {
    int row = findRow();
    if (column == null || row == VectorColumn.NO_ROW) {
      throw WulanException.createIllegalArgument(
          "a document has no vector in field [%s]; check doc['%s'].size() first"
              .formatted(path, path));
    }
    column.readVector(row, vector);
  }

  private int findRow() {
    if (reader != owner.getReader()) {
      column = SegmentReader.getIndex(owner.getReader().getContext()).findVectors(path);
      reader = owner.getReader();
    }
    return column == null ? VectorColumn.NO_ROW : column.findRow(owner.doc);
  }
}
