package wulan.rest.cat;

import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestRequest;
import wulan.runtime.Nanos;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.RepositoryClient;

/** {@code _cat/snapshots/{repository}}. */
record SnapshotsTable(AdminContext context, RepositoryClient client)
    implements CatTable<SnapshotEntry> {
  @Override
  public List<CatColumn<SnapshotEntry>> listColumns(RestRequest request) {
    return List.of(
        CatColumn.createColumn("id,snapshot", "snapshot name", SnapshotEntry::name),
        createColumn(
            "status,s",
            "IN_PROGRESS, SUCCESS, PARTIAL or FAILED",
            entry -> entry.getState().name()),
        createColumn(
            "start_epoch,ste,startEpoch",
            "start in epoch seconds",
            entry -> entry.startMillis() / 1000),
        createColumn(
            "start_time,sti,startTime",
            "start as HH:MM:SS in UTC",
            entry -> formatTime(entry.startMillis())),
        createColumn(
            "end_epoch,ete,endEpoch", "end in epoch seconds", entry -> getEndMillis(entry) / 1000),
        createColumn(
            "end_time,eti,endTime",
            "end as HH:MM:SS in UTC",
            entry -> formatTime(getEndMillis(entry))),
        createColumn("duration,dur", "time taken so far", this::measureDuration),
        createColumn("indices,i", "number of indices", entry -> entry.indices().size()),
        createColumn(
            "successful_shards,ss",
            "number of stored shards",
            entry ->
                entry.result() == null
                    ? 0
                    : entry.countShards() - entry.result().failedShardCount()),
        createColumn(
            "failed_shards,fs",
            "number of failed shards",
            entry -> entry.result() == null ? 0 : entry.result().failedShardCount()),
        createColumn("total_shards,ts", "number of shards", SnapshotEntry::countShards),
        createColumn(
                "reason,r",
                "why it failed",
                entry -> entry.result() == null ? null : entry.result().reason())
            .asOptional());
  }

  @Override
  public RowLoader<SnapshotEntry> prepareRows(RestRequest request) {
    String name = request.getRequiredString("repository");
    return (state, _, callback) ->
        client.runTask(
            state.backups().getRepository(name),
            repository -> repository.readRoot().listSnapshots(),
            callback);
  }

  private Quantity measureDuration(SnapshotEntry entry) {
    long endMillis =
        entry.result() == null ? context.getScheduler().getWallMillis() : getEndMillis(entry);
    return new Quantity(
        Quantity.Kind.TIME, Nanos.ofMillis(Math.max(0, endMillis - entry.startMillis())));
  }

  private static long getEndMillis(SnapshotEntry entry) {
    return entry.result() == null ? 0 : entry.result().endMillis();
  }

  private static String formatTime(long millis) {
    return String.format(Locale.ROOT, "%tT", Instant.ofEpochMilli(millis).atZone(ZoneId.of("UTC")));
  }

  private static CatColumn<SnapshotEntry> createColumn(
      String names, String description, Function<SnapshotEntry, @Nullable Object> extractor) {
    return CatColumn.createColumn(names, description, extractor).alignRight();
  }
}
