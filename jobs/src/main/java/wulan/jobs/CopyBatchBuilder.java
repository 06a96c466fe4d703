package wulan.jobs;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobPosition;
import wulan.api.write.CopyRules;
import wulan.api.write.VersionHistory;
import wulan.api.write.WriteItem;
import wulan.coordinator.document.JobWrite;
import wulan.engineapi.store.Operation;
import wulan.jobs.CopyItems.Findings;
import wulan.jobs.ShardCalls.Header;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.state.index.IndexMetadata;

/**
 * Builds one batch of a reindex that is not live. Some decisions about an ID depend on several
 * shards, so it first reads those IDs from the source and the destination. A batch of unchanged
 * documents for a new index needs no such read. Single use; data loop only.
 */
final class CopyBatchBuilder {
  /**
   * What the batch copies of one ID.
   *
   * @param seqNo the position in the second pass, or -1 in the first
   * @param changes the records that all source shards have written since the start of the job, if
   *     the second pass has located no document; otherwise empty
   */
  record Entry(List<SourceRecord> records, long seqNo, List<SourceRecord> changes) {
    String getId() {
      return records.getFirst().operation().id();
    }
  }

  /** Orders the copies of a moved document from the earliest routing to the latest. */
  private static final Comparator<Header> COPY_ORDER =
      Comparator.<Header>comparingLong(header -> header.operation().externalVersion())
          .thenComparing(header -> requireNonNull(findCopy(header.operation())).sourceSeqNo() >= 0)
          .thenComparingInt(header -> header.shardId().number());

  private final JobContext context;
  private final DocumentJob job;
  private final long jobId;
  private final boolean isAtLimit;
  private final IndexUuid source;
  private final IndexMetadata destination;
  private final CopyRules rules;
  private final List<Entry> entries;

  private Map<String, Set<Integer>> duplicateShards = Map.of();
  private Map<String, List<WriteItem.Orphan>> orphans = Map.of();
  private Map<String, List<Header>> copiesOfDeletedIds = Map.of();
  private Map<String, Integer> countingShards = Map.of();

  CopyBatchBuilder(
      JobContext context,
      DocumentJob job,
      JobMessages.RunBatch request,
      IndexMetadata destination,
      List<Entry> entries) {
    this.context = context;
    this.job = job;
    this.destination = destination;
    this.entries = entries;
    jobId = request.jobId();
    isAtLimit = job.parameters().isLimited() && request.copyLimit() == 0;
    source = job.streams().get(request.streamIndex()).shardId().index();
    rules = requireNonNull(job.copyRules());
  }

  void buildBatch(JobPosition end, boolean complete, Callback<ItemBatch> callback) {
    Runnable finish = () -> callback.onSuccess(createBatch(end, complete));
    Runnable readDeletedIds = () -> readCopies(callback, () -> findKeptCounts(callback, finish));
    findDuplicates(callback, () -> findOrphans(callback, readDeletedIds));
  }

  private void findDuplicates(Callback<?> callback, Runnable nextStep) {
    new DuplicateFinder(
            context,
            List.copyOf(job.findShardStreams(source).keySet()),
            new CopyItems(job.parameters().action(), rules, destination))
        .findDuplicates(
            listIds(entry -> rules.readsOneIndex() && canHideDuplicate(entry)),
            JobContext.continueWith(
                callback,
                found -> {
                  duplicateShards = found;
                  nextStep.run();
                }));
  }

  /** The first pass leaves a recreated document to the second if that is certain to locate it. */
  private boolean canHideDuplicate(Entry entry) {
    if (entry.seqNo >= 0) {
      return entry.records.stream().filter(SourceRecord::isDocument).count() > 1;
    }
    SourceRecord record = entry.records.getFirst();
    return record.isChanged()
        && (!record.operation().isRecreatedAfter(record.stream().startSeqNo())
            || job.parameters().isLimited()
            || job.findFilter(source, 0) == null);
  }

  private void findOrphans(Callback<?> callback, Runnable nextStep) {
    OrphanFinder finder = new OrphanFinder(context, source, destination);
    Map<String, List<SourceRecord>> recordsById = new LinkedHashMap<>();
    for (Entry entry : finder.isNeeded(rules) ? entries : List.<Entry>of()) {
      if (job.parameters().isInSlice(entry.getId())
          && entry.records.stream()
              .anyMatch(record -> record.isDocument() || record.operation().isDelete())) {
        recordsById.put(entry.getId(), entry.records);
      }
    }
    finder.findOrphans(
        recordsById,
        JobContext.continueWith(
            callback,
            found -> {
              orphans = found;
              nextStep.run();
            }));
  }

  /** Reads the copies of the IDs that can have been moved and then deleted during the job. */
  private void readCopies(Callback<?> callback, Runnable nextStep) {
    ShardCalls.readHeaders(
        context,
        ShardCalls.listShards(context.clusterView().getState(), destination.uuid()),
        listIds(entry -> entry.changes.size() > 1 && rules.deletes() != CopyRules.Deletes.APPLY),
        JobContext.continueWith(
            callback,
            found -> {
              copiesOfDeletedIds = found;
              nextStep.run();
            }));
  }

  private void findKeptCounts(Callback<?> callback, Runnable nextStep) {
    new SkipCountFinder(context, jobId, source, destination.uuid())
        .findKeptCounts(
            entries.stream().filter(this::canLoseSkipCount).toList(),
            JobContext.continueWith(
                callback,
                found -> {
                  countingShards = found;
                  nextStep.run();
                }));
  }

  /** Returns whether {@code entry} has all routings of an ID that was moved and then deleted. */
  private boolean canLoseSkipCount(Entry entry) {
    return job.parameters().action().script() != null
        && entry.records.stream().noneMatch(SourceRecord::isDocument)
        && entry.records.stream().anyMatch(SourceRecord::isChanged)
        && mayHaveOtherRouting(entry)
        && (!entry.changes.isEmpty() || context.requireIndex(source).shardCount() == 1);
  }

  private List<String> listIds(Predicate<Entry> selector) {
    return entries.stream().filter(selector).map(Entry::getId).toList();
  }

  private ItemBatch createBatch(JobPosition end, boolean complete) {
    List<JobWrite.Item> items = new ArrayList<>(entries.size());
    int recordCount = 0;
    for (Entry entry : entries) {
      recordCount += items.addAll(createItems(entry)) ? 1 : 0;
    }
    return new ItemBatch(items, recordCount, end, complete);
  }

  private List<JobWrite.Item> createItems(Entry entry) {
    String id = entry.getId();
    CopyItems copyItems =
        new CopyItems(job.parameters().action(), job.selectRules(id, isAtLimit), destination);
    Findings findings =
        new Findings(
            false,
            duplicateShards.getOrDefault(id, Set.of()),
            orphans.getOrDefault(id, List.of()),
            mayHaveOtherRouting(entry),
            countingShards.getOrDefault(id, -1));
    List<SourceRecord> records = entry.records;
    if (entry.seqNo < 0 && !findings.duplicateShards().isEmpty()) {
      // Stored like a document that precedes the job, it makes the other one a conflict.
      SourceRecord record = records.getFirst();
      Operation document = record.operation();
      records = List.of(new SourceRecord(record.stream().withStart(document.seqNo()), document));
    }
    List<JobWrite.Item> items = copyItems.createItems(records, entry.seqNo, findings);
    if (!copiesOfDeletedIds.containsKey(id)) {
      return items;
    }
    Set<Integer> formerShards = findFormerShards(copiesOfDeletedIds.get(id));
    List<JobWrite.Item> merged = new ArrayList<>(items);
    merged.removeIf(item -> formerShards.contains(item.shardNumber()));
    copyItems
        .createItems(entry.changes, entry.seqNo, new Findings(true, Set.of(), List.of(), true, -1))
        .stream()
        .filter(item -> formerShards.contains(item.shardNumber()))
        .forEach(merged::add);
    return merged;
  }

  /** A lookup that has found one change shows that no other shard has had the ID during the job. */
  private boolean mayHaveOtherRouting(Entry entry) {
    return entry.records.stream().anyMatch(SourceRecord::hasFormerRouting)
        || (entry.changes.size() != 1 && context.requireIndex(source).shardCount() > 1);
  }

  /**
   * Returns the shards in which this job has created a document that it has also copied under a
   * later routing. Every stream uses the same order, so none removes the latest copy.
   */
  private Set<Integer> findFormerShards(List<Header> headers) {
    return headers.stream()
        .filter(header -> findCopy(header.operation()) != null)
        .filter(header -> requireNonNull(findCopy(header.operation())).jobId() == jobId)
        .sorted(COPY_ORDER.reversed())
        .skip(1)
        .filter(header -> requireNonNull(findCopy(header.operation())).created())
        .map(header -> header.shardId().number())
        .collect(Collectors.toSet());
  }

  /** Returns null unless a reindex has written the live document {@code record}. */
  static VersionHistory.@Nullable Copy findCopy(Operation record) {
    VersionHistory history = record.history();
    return record.isDelete() || history == null ? null : history.copy();
  }
}
