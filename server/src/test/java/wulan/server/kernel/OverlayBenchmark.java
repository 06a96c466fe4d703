package wulan.server.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;
import wulan.bench.workload.*;
import wulan.replication.source.PartialSource;
import wulan.server.kernel.SearchKinds.Kind;
import wulan.server.kernel.ShardGroup.Edit;

/**
 * Experiment: CPU time of single updates with all flushes and merges, and of the searches between
 * them. Arguments: directory, shards, listings, extra indexed words, rounds, updates a round.
 */
public final class OverlayBenchmark {
  public static void main(String[] arguments) throws Exception {
    int shardCount = Integer.parseInt(arguments[1]);
    int listingCount = Integer.parseInt(arguments[2]);
    int wordCount = Integer.parseInt(arguments[3]);
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "overlay");
    ListingGenerator listings = new ListingGenerator(new Dataset(1, "listings", 1, shardCount, listingCount));
    List<ListingHistory> histories = IntStream.range(0, shardCount).mapToObj(shard -> new ListingHistory(listings, shard, listingCount)).toList();
    List<Kind> kinds = SearchKinds.listKinds(listings, histories.getFirst()::getNowMillis).stream().filter(kind -> kind.share() > 0).toList();
    StoredShardGroup group = new StoredShardGroup(directory, shardCount, Listing.MAPPINGS.replaceFirst("}}$", ",\"text\":{\"type\":\"text\"}}}"));
    SplittableRandom random = new SplittableRandom(1);
    for (int left = listingCount; left > 0; left -= 500) {
      for (int shard = 0; shard < shardCount; shard++) {
        group.applyEdits(shard, Stream.generate(histories.get(shard)::generateEdit).limit(500).map(edit -> addText(edit, wordCount)).toList());
      }
      for (Kind kind : kinds) {
        for (int i = 0; i < kind.share() * 20; i++) {
          group.runSearch(kind.generator().apply(random));
        }
      }
    }
    var threads = ManagementFactory.getThreadMXBean();
    int updateCount = Integer.parseInt(arguments[5]);
    for (int round = 0; round < Integer.parseInt(arguments[4]); round++) {
      group.applyNanos = 0;
      long backgroundNanos = -sumBackgroundNanos();
      double[] micros = new double[kinds.size()];
      int searchCount = 0;
      long leafCount = 0;
      long checksum = 0;
      for (int update = 0; update < updateCount; update++) {
        for (int shard = 0; shard < shardCount; shard++) {
          List<Edit> edits = List.of(addText(histories.get(shard).generateEdit(), wordCount));
          group.applyEdits(shard, edits);
        }
        if (update % 331 == 100) {
          if (Boolean.getBoolean("overlay.ideal")) {
            group.foldOverlays();
          }
          // Lets flushes and merges end, as they would at 5 updates a second.
          for (long nanos = -1; Math.abs(nanos - (nanos = sumBackgroundNanos())) > 300_000; ) {
            Thread.sleep(4);
          }
          searchCount += 10;
          leafCount += 10L * group.listSegmentSizes(0).size();
          for (int i = 0; i < 10; i++) {
            for (int kind = 0; kind < micros.length; kind++) {
              ShardGroup.Result result = group.runSearch(kinds.get(kind).generator().apply(random));
              micros[kind] += result.cpuNanos() / 1e3 / shardCount;
              checksum = checksum * 31 + (kind == 0 || kind == 3 ? 0 : result.sortValues().hashCode());
            }
          }
        }
      }
      backgroundNanos += sumBackgroundNanos();
      double mix = 0;
      StringBuilder line = new StringBuilder();
      for (int kind = 0; kind < micros.length; kind++) {
        line.append(" %s %.1f".formatted(kinds.get(kind).name(), micros[kind] / searchCount));
        mix += kinds.get(kind).share() * micros[kind] / searchCount;
      }
      double total = 1e3 * updateCount * shardCount;
      System.out.printf("apply %.1f background %.1f | search of a shard %.1f |%s | leaves %.1f answers %x%n", group.applyNanos / total, backgroundNanos / total, mix, line, (double) leafCount / searchCount, checksum);
    }
    group.close();
    org.apache.lucene.util.IOUtils.rm(directory);
  }

  private static final Map<Long, Long> NANOS_BY_THREAD = new HashMap<>();

  private static long sumBackgroundNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    for (long id : threads.getAllThreadIds()) {
      if (id != Thread.currentThread().threadId()) {
        NANOS_BY_THREAD.merge(id, threads.getThreadCpuTime(id), Math::max);
      }
    }
    return NANOS_BY_THREAD.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Edit addText(Edit edit, int wordCount) {
    if (wordCount == 0 || edit.source() == null) {
      return edit;
    }
    String json = new String(edit.source(), UTF_8);
    String text = Vocabulary.generateText(wordCount, new SplittableRandom(edit.id().hashCode()));
    return new Edit(edit.seqNo(), edit.id(), edit.version(), (json.substring(0, json.length() - 1) + ",\"text\":\"" + text + "\"}").getBytes(UTF_8));
  }
}
