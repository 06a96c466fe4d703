package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Distances;
import wulan.api.query.ScoreFunction.RandomScore;
import wulan.engine.document.SchemaField;
import wulan.engine.field.VectorHandler;
import wulan.engine.query.CombinedScoreQuery.DocumentFunction;
import wulan.runtime.WulanException;
import wulan.script.library.DocumentFields;
import wulan.script.library.Execution;
import wulan.script.library.FieldValues;
import wulan.script.library.Point;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.GeoPoint;

/** A script's {@code doc}, on the columns of one segment at a time. Used by one thread. */
final class SegmentFields extends DocumentFields {
  /** A smaller batch does not repay its setup. */
  private static final int MIN_BATCH_SIZE = 16;

  /** The size of the direct-mapped cache of field names; a power of two. */
  private static final int CACHED_NAME_COUNT = 16;

  /** A cached name outlives the run that has counted its memory. */
  private static final int MAX_CACHED_NAME_LENGTH = 256;

  /** The current document. */
  int doc;

  /** The ascending documents that the script is expected to visit next. */
  int[] batchDocs = {};

  int batchSize;

  /** Changes with {@link #batchDocs}. */
  long batchNumber;

  /** The index of {@link #doc} in {@link #batchDocs}, or -1. */
  int batchIndex = -1;

  /** The script that reads the fields. */
  @Nullable Execution execution;

  private final QueryCompiler compiler;
  private final Map<String, ColumnValues> valuesByName = new HashMap<>();
  private final Map<String, VectorFieldValues> vectorsByName = new HashMap<>();

  /** Compared by identity. A name whose values are null is not a field. */
  private final @Nullable String[] cachedNames = new String[CACHED_NAME_COUNT];

  private final @Nullable ColumnValues[] cachedValues = new ColumnValues[CACHED_NAME_COUNT];
  private int batchCursor;
  private @Nullable LeafReader reader;
  private @Nullable RandomScore random;
  private @Nullable DocumentFunction randomFunction;

  SegmentFields(QueryCompiler compiler) {
    this.compiler = compiler;
  }

  void bindSegment(LeafReader newReader) {
    if (newReader != reader) {
      reader = newReader;
      batchSize = 0;
      randomFunction = null;
      valuesByName.values().forEach(values -> values.bindSegment(newReader));
    }
  }

  /** Lets each column read the values of {@code count} {@code docs} at its first use. */
  void beginBatch(int[] docs, int count) {
    batchSize = 0;
    if (count < MIN_BATCH_SIZE) {
      return;
    }
    for (int i = 1; i < count; i++) {
      if (docs[i] < docs[i - 1]) {
        return;
      }
    }
    batchDocs = ArrayUtil.growNoCopy(batchDocs, count);
    System.arraycopy(docs, 0, batchDocs, 0, count);
    batchSize = count;
    batchCursor = 0;
    batchNumber++;
  }

  void setDocument(int newDoc) {
    doc = newDoc;
    while (batchCursor < batchSize && batchDocs[batchCursor] < newDoc) {
      batchCursor++;
    }
    batchIndex = batchCursor < batchSize && batchDocs[batchCursor] == newDoc ? batchCursor : -1;
  }

  /** Counts a value whose decoding costs far more than the steps of the code that reads it. */
  void countDecodedBytes(int byteCount) {
    requireNonNull(execution).allocateBytes(byteCount);
  }

  LeafReader getReader() {
    return requireNonNull(reader);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public FieldValues getField(String name) {
    int slot = name.hashCode() & (CACHED_NAME_COUNT - 1);
    ColumnValues values = cachedValues[slot];
    if (cachedNames[slot] == name && values != null) {
      return values;
    }
    values = valuesByName.get(name);
    if (values == null) {
      return openField(name);
    }
    cachedNames[slot] = name;
    cachedValues[slot] = values;
    return values;
  }

  private FieldValues openField(String name) {
    if (name.equals("_index")) {
      return FieldValues.createConstant(compiler.getIndexName());
    }
    SchemaField field = compiler.getSchema().findField(name);
    if (field == null || field.getType().isContainer()) {
      throw WulanException.createIllegalArgument(
          MetaFieldQueries.isMetaField(name)
              ? "[doc['" + name + "']] is not supported"
              : "No field found for [" + name + "] in mapping");
    } else if (field.getMapping().findConstant() != null) {
      return FieldValues.createConstant(requireNonNull(field.getMapping().findConstant()));
    } else if (field.getHandler() instanceof VectorHandler handler) {
      return vectorsByName.computeIfAbsent(
          name, _ -> new VectorFieldValues(this, field.getPath(), handler.getFormat()));
    } else if (!field.hasDocValues() || field.getType() == FieldType.BINARY) {
      throw WulanException.createIllegalArgument(
          "a script cannot read the field [%s] of type [%s], because it has no doc values; use a keyword, number, date or geo_point field"
              .formatted(name, field.getMapping().getTypeName()));
    }
    ColumnValues values = new ColumnValues(this, name, field);
    values.bindSegment(getReader());
    valuesByName.put(name, values);
    return values;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean hasField(String name) {
    int slot = name.hashCode() & (CACHED_NAME_COUNT - 1);
    if (cachedNames[slot] == name) {
      return cachedValues[slot] != null;
    } else if (valuesByName.containsKey(name)) {
      return true;
    }
    SchemaField field = compiler.getSchema().findField(name);
    boolean isField = field == null ? name.equals("_index") : !field.getType().isContainer();
    if (!isField && name.length() <= MAX_CACHED_NAME_LENGTH) {
      cachedNames[slot] = name;
      cachedValues[slot] = null;
    }
    return isField;
  }

  @Override
  public double computeArcDistance(Point from, Point to) {
    return SloppyMath.haversinMeters(from.lat(), from.lon(), to.lat(), to.lon());
  }

  @Override
  public Point parsePoint(String text) {
    GeoPoint point = GeoPoint.parsePoint(TextNode.valueOf(text));
    return new Point(point.lat(), point.lon());
  }

  @Override
  public double parseMeters(String text) {
    return Distances.parseMeters(text, "m");
  }

  @Override
  public long parseDate(String text) {
    return compiler.parseDate(text, DateFormat.DEFAULT, null, false);
  }

  @Override
  public double computeRandomScore(int seed, String fieldName) {
    try {
      RandomScore requested = new RandomScore((long) seed, fieldName);
      if (randomFunction == null || !requested.equals(random)) {
        random = requested;
        randomFunction =
            ScoreFunctions.compileRandom(new Compilation(compiler, null), requested)
                .bindTo(getReader());
      }
      return randomFunction.computeValue(doc);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
