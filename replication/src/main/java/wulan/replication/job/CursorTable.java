package wulan.replication.job;

import static wulan.engineapi.store.JobRecordIds.PAGE_ID_PREFIX;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobCursor;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.log.TermHistory;

/**
 * All job cursors of a shard. The root {@link CursorRecord}, which each batch logs, holds the
 * recently used ones. The others are in pages: records without steps, one for each range of
 * streams. A page is logged before the root that omits its cursors, and the root takes precedence,
 * so every prefix of the log has every cursor.
 */
public final class CursorTable {
  private static final int MAX_ROOT_CURSOR_COUNT = 16;
  private static final int STREAMS_PER_PAGE = 64;

  /** Reads the document or the tombstone of an ID without its source, expired or not. */
  public interface RecordReader {
    @Nullable StoredDocument findRecord(String id) throws IOException;
  }

  private record Key(long jobId, int streamIndex) {}

  private final RecordReader reader;
  private final Map<Key, JobCursor> rootCursors = new LinkedHashMap<>();
  private int pageCount;

  /** {@code terms} are those of the log, which ends at {@code lastSeqNo}. */
  public CursorTable(
      @Nullable StoredDocument root, TermHistory terms, long lastSeqNo, RecordReader reader)
      throws IOException {
    this.reader = reader;
    putCursors(rootCursors, CursorRecord.readCursors(root, terms, lastSeqNo));
    pageCount = readPageCount(root);
  }

  /** Returns the pages by ID. They must be read after {@code root}. */
  public static Map<String, StoredDocument> readPages(
      @Nullable StoredDocument root, RecordReader reader) throws IOException {
    Map<String, StoredDocument> pages = new LinkedHashMap<>();
    for (int number = readPageCount(root) - 1; number >= 0; number--) {
      StoredDocument page = reader.findRecord(PAGE_ID_PREFIX + number);
      if (page != null) {
        pages.put(PAGE_ID_PREFIX + number, page);
      }
    }
    return pages;
  }

  public List<JobCursor> listCursors(long jobId) throws IOException {
    Map<Key, JobCursor> cursors = new LinkedHashMap<>();
    for (int number = 0; number < pageCount; number++) {
      cursors.putAll(readPage(number));
    }
    cursors.putAll(rootCursors);
    return cursors.values().stream().filter(cursor -> cursor.jobId() == jobId).toList();
  }

  /** Returns the cursor of a stream, or null, and removes it from the root. */
  @Nullable JobCursor takeCursor(long jobId, int streamIndex) throws IOException {
    Key key = new Key(jobId, streamIndex);
    JobCursor cursor = rootCursors.remove(key);
    return cursor != null ? cursor : readPage(streamIndex / STREAMS_PER_PAGE).get(key);
  }

  /** Makes room for one more cursor in the root, and returns the pages to log for that, by ID. */
  Map<String, CursorRecord> evictCursors(LongPredicate isRunning) throws IOException {
    rootCursors.keySet().removeIf(key -> !isRunning.test(key.jobId()));
    if (rootCursors.size() < MAX_ROOT_CURSOR_COUNT) {
      return Map.of();
    }
    int number = rootCursors.keySet().iterator().next().streamIndex() / STREAMS_PER_PAGE;
    Map<Key, JobCursor> page = readPage(number);
    page.keySet().removeIf(key -> !isRunning.test(key.jobId()));
    putCursors(
        page,
        rootCursors.values().stream()
            .filter(cursor -> cursor.streamIndex() / STREAMS_PER_PAGE == number)
            .toList());
    rootCursors.keySet().removeAll(page.keySet());
    pageCount = Math.max(pageCount, number + 1);
    return Map.of(
        PAGE_ID_PREFIX + number, new CursorRecord(List.copyOf(page.values()), List.of(), 0));
  }

  /** Returns the root for a batch that advances {@code cursor} by {@code steps}. */
  CursorRecord createRoot(JobCursor cursor, List<CursorRecord.Step> steps) {
    List<JobCursor> cursors = new ArrayList<>(rootCursors.values());
    cursors.add(cursor);
    return new CursorRecord(cursors, steps, pageCount);
  }

  private Map<Key, JobCursor> readPage(int number) throws IOException {
    Map<Key, JobCursor> cursors = new LinkedHashMap<>();
    StoredDocument stored = number < pageCount ? reader.findRecord(PAGE_ID_PREFIX + number) : null;
    if (stored != null) {
      putCursors(cursors, CursorRecord.decodeRecord(stored).cursors());
    }
    return cursors;
  }

  private static int readPageCount(@Nullable StoredDocument root) throws IOException {
    return root == null ? 0 : CursorRecord.decodeRecord(root).pageCount();
  }

  private static void putCursors(Map<Key, JobCursor> target, List<JobCursor> cursors) {
    cursors.forEach(cursor -> target.put(new Key(cursor.jobId(), cursor.streamIndex()), cursor));
  }
}
