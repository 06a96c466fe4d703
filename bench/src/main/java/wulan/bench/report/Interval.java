package wulan.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import wulan.bench.workload.OperationKind;

/** The operations that were scheduled in one interval of time. Not thread-safe. */
final class Interval {
  private final Histogram searches = Histograms.createHistogram();
  private final Histogram writes = Histograms.createHistogram();
  private final Map<String, Long> failureCountsByKind = new TreeMap<>();
  private long operationCount;
  private long failureCount;
  private long rejectedCount;
  private long lateCount;
  private long violationCount;
  private double longestWriteWaitMillis;

  /** The histograms cover successful operations, and the longest write wait covers all writes. */
  void recordOperation(OperationKind kind, Counter outcome, long latencyNanos) {
    operationCount++;
    if (kind.isWrite()) {
      longestWriteWaitMillis =
          Math.max(longestWriteWaitMillis, Math.round(latencyNanos / 1e3) / 1e3);
    }
    if (outcome != Counter.SUCCESSFUL) {
      failureCount++;
      rejectedCount += outcome == Counter.REJECTED ? 1 : 0;
    } else if (kind != OperationKind.GET) {
      Histograms.recordNanos(kind.isWrite() ? writes : searches, latencyNanos);
    }
  }

  void recordFailureKind(String failureKind) {
    failureCountsByKind.merge(failureKind, 1L, Long::sum);
  }

  void recordLateRequest() {
    lateCount++;
  }

  void recordViolation() {
    violationCount++;
  }

  ObjectNode describeInto(ObjectNode json) {
    json.put("operations", operationCount).put("failures", failureCount);
    json.put("rejected", rejectedCount).put("late_requests", lateCount);
    json.put("violations", violationCount).put("longest_write_wait_ms", longestWriteWaitMillis);
    failureCountsByKind.forEach(json.putObject("failure_kinds")::put);
    Histograms.describeHistogram(json.putObject("search"), searches);
    Histograms.describeHistogram(json.putObject("write"), writes);
    return json;
  }

  /** Adds an interval that {@link #describeInto} has described. */
  void addJson(JsonNode json) {
    operationCount += json.path("operations").asLong();
    failureCount += json.path("failures").asLong();
    rejectedCount += json.path("rejected").asLong();
    lateCount += json.path("late_requests").asLong();
    violationCount += json.path("violations").asLong();
    longestWriteWaitMillis =
        Math.max(longestWriteWaitMillis, json.path("longest_write_wait_ms").asDouble());
    json.path("failure_kinds")
        .forEachEntry((kind, count) -> failureCountsByKind.merge(kind, count.asLong(), Long::sum));
    Histograms.addDescription(searches, json.path("search"));
    Histograms.addDescription(writes, json.path("write"));
  }
}
