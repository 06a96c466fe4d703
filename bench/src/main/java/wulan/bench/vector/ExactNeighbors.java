package wulan.bench.vector;

import static wulan.bench.vector.VectorCatalog.QUERY_COUNT;

import java.util.Arrays;
import java.util.stream.IntStream;
import wulan.bench.vector.VectorCatalog.FilterKind;

/** The nearest listings of each query under each filter, by exhaustive search. Immutable. */
final class ExactNeighbors {
  /** Enough that a page of them is left while some are sold. */
  private static final int NEIGHBOR_COUNT = 50;

  private static final int QUERIES_PER_TASK = 125;
  private static final FilterKind[] KINDS = FilterKind.values();

  /** By filter and query, the nearest first. Unused elements are -1. */
  private final int[][][] ids = new int[KINDS.length][QUERY_COUNT][NEIGHBOR_COUNT];

  private final float[][][] similarities = new float[KINDS.length][QUERY_COUNT][NEIGHBOR_COUNT];

  ExactNeighbors(VectorCatalog catalog) {
    for (int kind = 0; kind < KINDS.length; kind++) {
      for (int query = 0; query < QUERY_COUNT; query++) {
        Arrays.fill(ids[kind][query], -1);
        Arrays.fill(similarities[kind][query], Float.NEGATIVE_INFINITY);
      }
    }
    IntStream.range(0, QUERY_COUNT / QUERIES_PER_TASK)
        .parallel()
        .forEach(task -> searchListings(catalog, task * QUERIES_PER_TASK));
  }

  /** Returns the IDs, the nearest first. */
  IntStream streamNeighbors(FilterKind kind, int query) {
    return Arrays.stream(ids[kind.ordinal()][query]).filter(id -> id >= 0);
  }

  private void searchListings(VectorCatalog catalog, int firstQuery) {
    // With the queries transposed, the JIT vectorizes the innermost loop.
    float[][] components = new float[catalog.getDimension()][QUERIES_PER_TASK];
    for (int i = 0; i < components.length; i++) {
      for (int query = 0; query < QUERIES_PER_TASK; query++) {
        components[i][query] = catalog.getQuery(firstQuery + query)[i];
      }
    }
    float[] products = new float[QUERIES_PER_TASK];
    for (int id = 0; id < catalog.getListingCount(); id++) {
      float[] vector = catalog.readListing(id);
      multiplyQueries(vector, components, products);
      float length = (float) Math.sqrt(Embeddings.computeProduct(vector, vector));
      for (FilterKind kind : KINDS) {
        for (int query = firstQuery; query < firstQuery + QUERIES_PER_TASK; query++) {
          if (catalog.matchesFilter(kind, query, id)) {
            addNeighbor(kind, query, id, products[query - firstQuery] / length);
          }
        }
      }
    }
  }

  private static void multiplyQueries(float[] vector, float[][] components, float[] products) {
    Arrays.fill(products, 0);
    for (int i = 0; i < vector.length; i++) {
      float value = vector[i];
      float[] queryValues = components[i];
      for (int query = 0; query < products.length; query++) {
        products[query] += value * queryValues[query];
      }
    }
  }

  private void addNeighbor(FilterKind kind, int query, int id, float similarity) {
    int[] bestIds = ids[kind.ordinal()][query];
    float[] best = similarities[kind.ordinal()][query];
    for (int rank = NEIGHBOR_COUNT - 1; rank >= 0 && similarity > best[rank]; rank--) {
      if (rank < NEIGHBOR_COUNT - 1) {
        best[rank + 1] = best[rank];
        bestIds[rank + 1] = bestIds[rank];
      }
      best[rank] = similarity;
      bestIds[rank] = id;
    }
  }
}
