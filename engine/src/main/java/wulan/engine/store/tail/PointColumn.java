package wulan.engine.store.tail;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The points of one field in insertion order, in append-only arrays. One thread writes. */
final class PointColumn {
  private static final int MAX_LEAF_SIZE = 32;

  private final int dimensionCount;
  private final int dimensionLength;
  private final int pointLength;
  private final SortedOrder order = new SortedOrder();
  private byte[] points = new byte[0];
  private int[] docs = new int[0];
  private int pointCount;
  private int docCount;

  // Replaced, never modified, because views share them.
  private byte[] minPoint;
  private byte[] maxPoint;

  PointColumn(IndexableField first) {
    dimensionCount = first.fieldType().pointDimensionCount();
    dimensionLength = first.fieldType().pointNumBytes();
    pointLength = dimensionCount * dimensionLength;
    minPoint = BytesRef.deepCopyOf(first.binaryValue()).bytes;
    maxPoint = minPoint;
  }

  int getDimensionCount() {
    return dimensionCount;
  }

  int getDimensionLength() {
    return dimensionLength;
  }

  void addPoint(int doc, BytesRef point) {
    int offset = pointCount * pointLength;
    points = TailArrays.growArray(points, offset + pointLength);
    System.arraycopy(point.bytes, point.offset, points, offset, pointLength);
    if (pointCount == 0 || docs[pointCount - 1] != doc) {
      docCount++;
    }
    docs = TailArrays.growArray(docs, pointCount + 1);
    docs[pointCount++] = doc;
    for (int start = 0; start < pointLength; start += dimensionLength) {
      minPoint = extendBound(minPoint, offset, start, -1);
      maxPoint = extendBound(maxPoint, offset, start, 1);
    }
  }

  private byte[] extendBound(byte[] bound, int offset, int start, int direction) {
    int end = start + dimensionLength;
    if (Integer.signum(
            Arrays.compareUnsigned(points, offset + start, offset + end, bound, start, end))
        != direction) {
      return bound;
    }
    byte[] extended = bound.clone();
    System.arraycopy(points, offset + start, extended, start, dimensionLength);
    return extended;
  }

  PointValues createView() {
    return new View();
  }

  long getMemoryBytes() {
    return points.length + (long) Integer.BYTES * docs.length;
  }

  /** An immutable prefix of the column. */
  private final class View extends PointValues {
    private final byte[] points = PointColumn.this.points;
    private final int[] docs = PointColumn.this.docs;
    private final int pointCount = PointColumn.this.pointCount;
    private final int docCount = PointColumn.this.docCount;
    private final byte[] minPoint = PointColumn.this.minPoint;
    private final byte[] maxPoint = PointColumn.this.maxPoint;
    private SortedOrder.@Nullable Permutation permutation;

    @Override
    public PointTree getPointTree() {
      return new Tree(this, 0, pointCount);
    }

    @Override
    public byte[] getMinPackedValue() {
      return minPoint.clone();
    }

    @Override
    public byte[] getMaxPackedValue() {
      return maxPoint.clone();
    }

    @Override
    public int getNumDimensions() {
      return dimensionCount;
    }

    @Override
    public int getNumIndexDimensions() {
      return dimensionCount;
    }

    @Override
    public int getBytesPerDimension() {
      return dimensionLength;
    }

    @Override
    public long size() {
      return pointCount;
    }

    @Override
    public int getDocCount() {
      return docCount;
    }

    /** Returns the index of the point at {@code rank}. Lucene expects one dimension in order. */
    int getIndex(int rank) {
      if (dimensionCount > 1) {
        return rank;
      }
      SortedOrder.Permutation sorted = permutation;
      if (sorted == null) {
        sorted =
            order.sortItems(
                pointCount,
                index ->
                    SortedOrder.readPrefix(points, index * pointLength, (index + 1) * pointLength),
                this::comparePoints);
        permutation = sorted;
      }
      return sorted.getItems()[rank];
    }

    byte[] copyPoint(int index, byte[] result) {
      System.arraycopy(points, index * pointLength, result, 0, pointLength);
      return result;
    }

    private int comparePoints(int first, int second) {
      return Arrays.compareUnsigned(
          points,
          first * pointLength,
          (first + 1) * pointLength,
          points,
          second * pointLength,
          (second + 1) * pointLength);
    }
  }

  /** The points with ranks in {@code [from, to)}. */
  private record Node(@Nullable Node parent, int from, int to) {}

  /** An implicit binary tree over sorted points, or one leaf if there are several dimensions. */
  private final class Tree implements PointValues.PointTree {
    private final View view;
    private final byte[] minBuffer = new byte[pointLength];
    private final byte[] maxBuffer = new byte[pointLength];
    private Node node;

    Tree(View view, int from, int to) {
      this.view = view;
      node = new Node(null, from, to);
    }

    @Override
    public Tree clone() {
      return new Tree(view, node.from(), node.to());
    }

    @Override
    public boolean moveToChild() {
      if (dimensionCount > 1 || size() <= MAX_LEAF_SIZE) {
        return false;
      }
      node = new Node(node, node.from(), (node.from() + node.to()) >>> 1);
      return true;
    }

    @Override
    public boolean moveToSibling() {
      Node parent = node.parent();
      if (parent == null || node.to() == parent.to()) {
        return false;
      }
      node = new Node(parent, node.to(), parent.to());
      return true;
    }

    @Override
    public boolean moveToParent() {
      Node parent = node.parent();
      if (parent != null) {
        node = parent;
      }
      return parent != null;
    }

    @Override
    public byte[] getMinPackedValue() {
      return node.from() == 0
          ? view.minPoint
          : view.copyPoint(view.getIndex(node.from()), minBuffer);
    }

    @Override
    public byte[] getMaxPackedValue() {
      return node.to() == view.pointCount
          ? view.maxPoint
          : view.copyPoint(view.getIndex(node.to() - 1), maxBuffer);
    }

    @Override
    public long size() {
      return (long) node.to() - node.from();
    }

    @Override
    public void visitDocIDs(PointValues.IntersectVisitor visitor) throws IOException {
      visitor.grow(node.to() - node.from());
      for (int rank = node.from(); rank < node.to(); rank++) {
        visitor.visit(view.docs[view.getIndex(rank)]);
      }
    }

    @Override
    public void visitDocValues(PointValues.IntersectVisitor visitor) throws IOException {
      visitor.grow(node.to() - node.from());
      byte[] point = new byte[pointLength];
      for (int rank = node.from(); rank < node.to(); rank++) {
        int index = view.getIndex(rank);
        visitor.visit(view.docs[index], view.copyPoint(index, point));
      }
    }
  }
}
