package wulan.rest.cluster;

import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.rest.admin.Health;
import wulan.rest.http.RestRequest;
import wulan.runtime.WulanException;

/** The {@code wait_for_*} parameters of a health request. */
record HealthCondition(
    Health.Status worstStatus,
    IntPredicate nodeCountTest,
    int minActiveCount,
    boolean allActive,
    boolean noRelocating,
    boolean noInitializing) {
  private static final Pattern COUNT_COMPARISON =
      Pattern.compile("(|[<>]=?|[gl][et]\\()(\\d{1,9})\\)?");
  private static final List<String> PRIORITIES =
      List.of("immediate", "urgent", "high", "normal", "low", "languid");

  static HealthCondition parseCondition(RestRequest request) {
    // A node applies whole committed batches, so it never has a master's queued events to wait for.
    String priority = request.getString("wait_for_events", "normal");
    if (!PRIORITIES.contains(priority.toLowerCase(Locale.ROOT))) {
      throw WulanException.createIllegalArgument(
          "[wait_for_events] must be one of " + PRIORITIES + ", but was [" + priority + "]");
    }
    boolean allActive = "all".equals(request.getString("wait_for_active_shards"));
    return new HealthCondition(
        Health.Status.parseStatus(request.getString("wait_for_status", "red")),
        parseNodeCountTest(request.getString("wait_for_nodes", ">=0")),
        allActive ? 0 : request.getInt("wait_for_active_shards", 0),
        allActive,
        request.getBoolean("wait_for_no_relocating_shards", false),
        request.getBoolean("wait_for_no_initializing_shards", false));
  }

  boolean isMet(Health health, int nodeCount) {
    return !health.status().isWorseThan(worstStatus)
        && nodeCountTest.test(nodeCount)
        && health.activeCount() >= minActiveCount
        && (!allActive || health.initializingCount() + health.unassignedCount() == 0)
        && (!noRelocating || health.relocatingCount() == 0)
        && (!noInitializing || health.initializingCount() == 0);
  }

  private static IntPredicate parseNodeCountTest(String text) {
    Matcher matcher = COUNT_COMPARISON.matcher(text);
    if (!matcher.matches()) {
      throw WulanException.createIllegalArgument(
          "[wait_for_nodes] must be like 3, >=3 or lt(3), but was [" + text + "]");
    }
    int bound = Integer.parseInt(matcher.group(2));
    return switch (matcher.group(1)) {
      case ">=", "ge(" -> count -> count >= bound;
      case "<=", "le(" -> count -> count <= bound;
      case ">", "gt(" -> count -> count > bound;
      case "<", "lt(" -> count -> count < bound;
      default -> count -> count == bound;
    };
  }
}
