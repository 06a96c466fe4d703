package wulan.engine.store;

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

  private MetaFields() {}
}
