package wulan.engine.store;

import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.util.BytesRef;
import wulan.replication.Operation;

/** The names of the Lucene fields that the store adds to each document. */
public final class MetaFields {
  /** One UTF-8 term on each top-level document. */
  public static final String ID = "_id";

  /** One UTF-8 term on each top-level document that has a routing value. */
  public static final String ROUTING = "_routing";

  /** Numeric doc values on every document, nested ones included. */
  public static final String SEQ_NO = "_seq_no";

  /** Numeric doc values on top-level documents only. */
  public static final String PRIMARY_TERM = "_primary_term";

  /** Numeric doc values on top-level documents only. */
  public static final String VERSION = "_version";

  /**
   * The {@link Defect}s of a top-level document, as terms. No mapped field can have this name, so
   * no request can refer to it.
   */
  public static final String DEFECTS = ".defects";

  /** What a document lacks. The names are stored in segments. */
  public enum Defect {
    /** Indexing the source has failed, or needed too much heap. */
    UNINDEXED_FIELDS,
    /** An indexed large value was corrupt when the document was indexed. */
    UNINDEXED_VALUE,
    /** A large value was lost with a corrupt record, and has a placeholder in a value file. */
    LOST_VALUE
  }

  private MetaFields() {}

  /** Adds {@code defect} to {@code block}, which ends with the top level. */
  public static void addDefect(List<Document> block, Defect defect) {
    block.getLast().add(new StringField(DEFECTS, defect.name(), Field.Store.NO));
  }

  /** Adds the fields of {@code operation} to {@code block}, which ends with the top level. */
  public static void addFields(List<Document> block, Operation operation) {
    Document root = block.getLast();
    root.add(new StringField(ID, new BytesRef(operation.id()), Field.Store.NO));
    root.add(new NumericDocValuesField(PRIMARY_TERM, operation.primaryTerm()));
    root.add(new NumericDocValuesField(VERSION, operation.version()));
    String routing = operation.routing();
    if (routing != null) {
      root.add(new StringField(ROUTING, new BytesRef(routing), Field.Store.NO));
    }
    block.forEach(level -> level.add(new NumericDocValuesField(SEQ_NO, operation.seqNo())));
  }
}
