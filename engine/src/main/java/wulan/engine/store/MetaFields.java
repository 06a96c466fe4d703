package wulan.engine.store;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.util.BytesRef;
import wulan.engine.document.IndexSchema;
import wulan.engineapi.store.Operation;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/** The names of the Lucene fields that the store adds to each document. */
public final class MetaFields {
  /** One UTF-8 term on each top-level document. */
  public static final String ID = "_id";

  /** One UTF-8 term on each top-level document that has a routing value. */
  public static final String ROUTING = "_routing";

  /** Numeric doc values on every document, nested ones included. */
  public static final String SEQ_NO = "_seq_no";

  /**
   * Replaces {@link #SEQ_NO} in a shared index: the shard's number above the sequence number, which
   * orders ties as a search of several shards does.
   */
  public static final String SHARED_KEY = ".shared_key";

  /** Numeric doc values on top-level documents only. */
  public static final String PRIMARY_TERM = "_primary_term";

  /** Numeric doc values on top-level documents only. */
  public static final String VERSION = "_version";

  /**
   * Numeric doc values on top-level documents: {@link #VERSION} minus the external version, negated
   * if {@link Operation#externalWrite} is set. It replaces a corrupt record header.
   */
  public static final String VERSION_DISTANCE = ".version_distance";

  /**
   * Numeric doc values on top-level documents: a random number of the tail that has indexed the
   * document. Merges keep it, so two documents of a shard with the same {@link #SEQ_NO} and stamp
   * have the same indexed content. Releases before 0.4.0 write none.
   */
  public static final String INDEXING_STAMP = ".indexing_stamp";

  /** A stamp has this many bits. */
  public static final int INDEXING_STAMP_BITS = 24;

  /**
   * The {@link Defect}s of a top-level document, as terms. No mapped field can have this name, so
   * no request can refer to it.
   */
  public static final String DEFECTS = ".defects";

  /** The paths at and below which a top-level document lacks indexed values, as terms. */
  public static final String UNINDEXED_PATHS = ".unindexed_paths";

  /** The term of {@link #UNINDEXED_PATHS} that stands for every field but those of this class. */
  public static final String ALL_PATHS = "*";

  /** Which large values a document lacks. The names are stored in segments. */
  public enum Defect {

    /** An indexed large value was corrupt when the document was indexed. */
    UNINDEXED_VALUE,
    /** A large value was lost with a corrupt record, and has a placeholder in a value file. */
    LOST_VALUE
  }

  private MetaFields() {}

  /**
   * Records in {@code block} that the source's values at {@code path} are not indexed, and hence
   * not in the fields that {@code mapping} copies them to.
   */
  public static void addUnindexedPath(List<Document> block, Mapping mapping, String path) {
    List<String> paths = new ArrayList<>(List.of(path));
    for (FieldMapping field : mapping.fields().values()) {
      if (overlapsPath(field.path(), path)) {
        paths.addAll(field.getList("copy_to"));
        if (field.type() == FieldType.NESTED) {
          paths.add(IndexSchema.NESTED_PATH_FIELD);
        }
      }
    }
    paths.forEach(
        term -> block.getLast().add(new StringField(UNINDEXED_PATHS, term, Field.Store.NO)));
  }

  /** Returns whether {@code field} can index a value that lies at or below {@code path}. */
  public static boolean overlapsPath(String field, String path) {
    return path.equals(ALL_PATHS)
        ? !List.of(ID, ROUTING, SEQ_NO, PRIMARY_TERM, VERSION, VERSION_DISTANCE).contains(field)
        : (field + ".").startsWith(path + ".") || path.startsWith(field + ".");
  }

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
    long distance = operation.version() - operation.externalVersion();
    root.add(
        new NumericDocValuesField(
            VERSION_DISTANCE, operation.externalWrite() ? -distance : distance));
    String routing = operation.routing();
    if (routing != null) {
      root.add(new StringField(ROUTING, new BytesRef(routing), Field.Store.NO));
    }
    block.forEach(level -> level.add(new NumericDocValuesField(SEQ_NO, operation.seqNo())));
  }
}
