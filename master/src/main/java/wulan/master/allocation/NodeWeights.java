package wulan.master.allocation;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Gives larger machines a larger share. A node's share of the search load follows its processors,
 * and its share of the copies follows the geometric mean of its processors and its disk size.
 */
final class NodeWeights {
  /** Sizes are rounded to steps of 19%, so that almost equal machines count as equal. */
  private static final double STEP_LOGARITHM = Math.log(2) / 4;

  private NodeWeights() {}

  /** Sets the weights of {@code nodes}, whose mean is 1. A node of unknown size is a median one. */
  static void updateWeights(List<TrackedNode> nodes) {
    ToDoubleFunction<TrackedNode> processors = compareToMedian(nodes, node -> node.processorCount);
    ToDoubleFunction<TrackedNode> disk = compareToMedian(nodes, node -> node.disk.getTotalBytes());
    ToDoubleFunction<TrackedNode> size =
        node -> Math.sqrt(processors.applyAsDouble(node) * disk.applyAsDouble(node));
    double meanProcessors = nodes.stream().mapToDouble(processors).average().orElse(1);
    double meanSize = nodes.stream().mapToDouble(size).average().orElse(1);
    for (TrackedNode node : nodes) {
      node.loadWeight = processors.applyAsDouble(node) / meanProcessors;
      node.copyWeight = size.applyAsDouble(node) / meanSize;
    }
  }

  private static ToDoubleFunction<TrackedNode> compareToMedian(
      List<TrackedNode> nodes, ToDoubleFunction<TrackedNode> measure) {
    double[] known =
        nodes.stream().mapToDouble(measure).filter(size -> size > 0).sorted().toArray();
    return node -> {
      double size = measure.applyAsDouble(node);
      return size <= 0
          ? 1
          : Math.exp(
              STEP_LOGARITHM
                  * Math.rint(Math.log(size / known[known.length / 2]) / STEP_LOGARITHM));
    };
  }
}
