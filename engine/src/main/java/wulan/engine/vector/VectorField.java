package wulan.engine.vector;

import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import wulan.state.mapping.VectorFormat;

/** The {@linkplain VectorRows row} of one vector, as a field of a parsed document. */
public final class VectorField extends Field {
  private static final FieldType TYPE = new FieldType();

  final VectorFormat format;
  final byte[] row;

  /** {@code row} is not modified afterwards. */
  public VectorField(String path, VectorFormat format, byte[] row) {
    super(path, TYPE);
    this.format = format;
    this.row = row;
  }

  public int getRowLength() {
    return row.length;
  }
}
