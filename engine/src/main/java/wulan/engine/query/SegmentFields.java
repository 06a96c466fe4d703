package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Distances;
import wulan.api.query.ScoreFunction.RandomScore;
import wulan.engine.document.SchemaField;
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
  /** The current document. */
  int doc;

  /** The script that reads the fields. */
  @Nullable Execution execution;

  private final QueryCompiler compiler;
  private final Map<String, ColumnValues> valuesByName = new HashMap<>();
  private @Nullable LeafReader reader;
  private @Nullable RandomScore random;
  private @Nullable DocumentFunction randomFunction;

  SegmentFields(QueryCompiler compiler) {
    this.compiler = compiler;
  }

  void bindSegment(LeafReader newReader) {
    if (newReader != reader) {
      reader = newReader;
      randomFunction = null;
      valuesByName.values().forEach(values -> values.bindSegment(newReader));
    }
  }

  /** Counts a term whose decoding costs far more than the steps of the code that reads it. */
  void countLongTerm(String term) {
    requireNonNull(execution).allocateBytes(term.length());
  }

  LeafReader getReader() {
    return requireNonNull(reader);
  }

  @Override
  public FieldValues getField(String name) {
    ColumnValues values = valuesByName.get(name);
    return values != null ? values : openField(name);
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
    } else if (!field.hasDocValues() || field.getType() == FieldType.BINARY) {
      throw WulanException.createIllegalArgument(
          "a script cannot read the field [%s] of type [%s], because it has no doc values; use a keyword, number, date or geo_point field"
              .formatted(name, field.getType().getTypeName()));
    }
    ColumnValues values = new ColumnValues(this, name, field);
    values.bindSegment(getReader());
    valuesByName.put(name, values);
    return values;
  }

  @Override
  public boolean hasField(String name) {
    if (valuesByName.containsKey(name)) {
      return true;
    }
    SchemaField field = compiler.getSchema().findField(name);
    return field == null ? name.equals("_index") : !field.getType().isContainer();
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
