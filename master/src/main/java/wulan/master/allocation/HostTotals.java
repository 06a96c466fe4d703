package wulan.master.allocation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The sum of one quantity over the nodes of each host, which share its processors and disks. */
final class HostTotals {
  private final Map<String, Double> totals = new HashMap<>();
  private final Map<String, Double> weights = new HashMap<>();

  HostTotals(
      List<TrackedNode> nodes,
      ToDoubleFunction<TrackedNode> quantity,
      ToDoubleFunction<TrackedNode> weight) {
    for (TrackedNode node : nodes) {
      addQuantity(node, quantity.applyAsDouble(node));
      weights.merge(node.getHost(), weight.applyAsDouble(node), Double::sum);
    }
  }

  void addQuantity(TrackedNode node, double quantity) {
    totals.merge(node.getHost(), quantity, Double::sum);
  }

  /** Returns the quantity of the host of {@code node} for each unit of its nodes' weight. */
  double getMean(TrackedNode node) {
    return totals.getOrDefault(node.getHost(), 0.0) / weights.getOrDefault(node.getHost(), 1.0);
  }
}
