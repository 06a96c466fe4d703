package wulan.faults.history;

/**
 * A document as a get or a search returned it.
 *
 * @param writeId the unique number of the last write
 * @param baseWriteId the unique number of the last write that was not a partial update
 * @param intact whether the other fields of the source are those that {@code baseWriteId} wrote
 */
public record Document(
    Key key, Revision revision, long writeId, long baseWriteId, boolean intact) {}
