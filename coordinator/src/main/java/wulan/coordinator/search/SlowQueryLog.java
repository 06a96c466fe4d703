package wulan.coordinator.search;

import static wulan.runtime.LogLimiter.quoteText;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import wulan.api.search.SearchProfile;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.Callback;
import wulan.runtime.LogLimiter;
import wulan.runtime.Nanos;
import wulan.runtime.task.Scheduler;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.Setting;
import wulan.state.settings.Settings;

/**
 * Logs each search that takes longer than a threshold of one of its indices, on the coordinating
 * node. Search loop only.
 */
final class SlowQueryLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowQueryLog.class);

  private record Threshold(Level level, String key, long defaultNanos) {
    Threshold(Level level, Setting<Long> setting) {
      this(level, setting.key(), setting.getValue(Settings.EMPTY));
    }

    boolean isReached(IndexMetadata index, long elapsedNanos) {
      long thresholdNanos = index.settings().getNanos(key, defaultNanos);
      return thresholdNanos >= 0 && elapsedNanos >= thresholdNanos;
    }
  }

  /** From the most to the least severe. */
  private static final List<Threshold> THRESHOLDS =
      List.of(
          new Threshold(Level.WARN, IndexSettings.SLOW_QUERY_WARN),
          new Threshold(Level.INFO, IndexSettings.SLOW_QUERY_INFO),
          new Threshold(Level.DEBUG, IndexSettings.SLOW_QUERY_DEBUG),
          new Threshold(Level.TRACE, IndexSettings.SLOW_QUERY_TRACE));

  private final Scheduler scheduler;

  /** An overloaded node finds every search slow. */
  private final LogLimiter limiter = new LogLimiter();

  SlowQueryLog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns a callback that logs the search if it was slow, and then calls {@code callback}. */
  Callback<SearchResponse> timeSearch(
      SearchTargets targets,
      SearchRequest request,
      SearchTrace trace,
      long startNanos,
      Callback<SearchResponse> callback) {
    return Callback.createCallback(
        response -> {
          checkThresholds(
              targets,
              request,
              trace,
              startNanos,
              response.failures().isEmpty() ? "complete" : "partial");
          callback.onSuccess(response);
        },
        failure -> {
          checkThresholds(targets, request, trace, startNanos, "failed");
          callback.onFailure(failure);
        });
  }

  private void checkThresholds(
      SearchTargets targets,
      SearchRequest request,
      SearchTrace trace,
      long startNanos,
      String outcome) {
    long elapsedNanos = scheduler.getNanos() - startNanos;
    for (Threshold threshold : THRESHOLDS) {
      for (SearchTargets.Index index : targets.indices()) {
        if (threshold.isReached(index.metadata(), elapsedNanos)) {
          long suppressedCount = limiter.acquireLine(scheduler.getNanos());
          if (suppressedCount >= 0) {
            LOG.atLevel(threshold.level())
                .log(
                    "slow query: index={} took_millis={} shards={} outcome={} {} suppressed={} search={}",
                    quoteText(index.metadata().name()),
                    Nanos.toMillis(elapsedNanos),
                    targets.shards().size(),
                    outcome,
                    describeTrace(trace, request.caller()),
                    suppressedCount,
                    quoteText(describeSearch(targets, index.metadata(), request)));
          }
          return;
        }
      }
    }
  }

  private String describeTrace(SearchTrace trace, @Nullable SearchCaller caller) {
    SearchProfile times = trace.createProfile(scheduler.getNanos());
    return "queue_millis=%d query_millis=%d fetch_millis=%d aggregation_millis=%d slowest_node=%s slowest_node_millis=%d credential=%s opaque_id=%s stats=%s"
        .formatted(
            Nanos.toMillis(times.queueNanos()),
            Nanos.toMillis(times.queryNanos()),
            Nanos.toMillis(times.fetchNanos()),
            Nanos.toMillis(times.aggregationNanos()),
            quoteText(trace.getSlowestNodeName()),
            Nanos.toMillis(trace.getSlowestNanos()),
            quoteText(caller == null ? "" : caller.credential()),
            quoteText(caller == null ? "" : caller.opaqueId()),
            quoteText(caller == null ? "" : caller.statsGroups()));
  }

  private static String describeSearch(
      SearchTargets targets, IndexMetadata index, SearchRequest request) {
    JsonNode source = request.source();
    if (targets.indices().stream()
        .allMatch(
            target ->
                IndexSettings.SLOW_QUERY_INCLUDE_VALUES.getValue(target.metadata().settings()))) {
      return source == null ? request.body().toString() : LoggedSearch.formatValues(source);
    }
    return source == null
        ? request.body().query().getClass().getSimpleName()
        : LoggedSearch.formatShape(index.mapping(), source);
  }
}
