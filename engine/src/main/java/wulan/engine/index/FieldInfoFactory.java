package wulan.engine.index;

import java.util.HashMap;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.jspecify.annotations.Nullable;

/** Describes a field of a {@link SegmentIndex} to Lucene. */
public final class FieldInfoFactory {
  private FieldInfoFactory() {}

  public static FieldInfo createFieldInfo(
      String name, int number, IndexOptions options, boolean hasNorms, DocValuesType valuesType) {
    return new FieldInfo(
        name,
        number,
        /* storeTermVector= */ false,
        /* omitNorms= */ options != IndexOptions.NONE && !hasNorms,
        /* storePayloads= */ false,
        options,
        valuesType,
        DocValuesSkipIndexType.NONE,
        /* dvGen= */ -1,
        new HashMap<>(),
        /* pointDimensionCount= */ 0,
        /* pointIndexDimensionCount= */ 0,
        /* pointNumBytes= */ 0,
        /* vectorDimension= */ 0,
        VectorEncoding.FLOAT32,
        VectorSimilarityFunction.EUCLIDEAN,
        /* softDeletesField= */ false,
        /* isParentField= */ false);
  }

  /** Returns a copy of {@code infos} that passes each requested field name to {@code observer}. */
  public static FieldInfos observeLookups(FieldInfos infos, Consumer<String> observer) {
    return new FieldInfos(
        StreamSupport.stream(infos.spliterator(), false).toArray(FieldInfo[]::new)) {
      @Override
      public @Nullable FieldInfo fieldInfo(String field) {
        observer.accept(field);
        return super.fieldInfo(field);
      }
    };
  }
}
