package wulan.engine.index.format;

import java.util.List;
import java.util.Map;

/**
 * The order of a merged segment.
 *
 * @param docMaps for each input, the new ID of each document, or {@link IndexMerger#DELETED}
 * @param sortFields the fields that order the documents, most significant first
 * @param filterShares the shares that {@code sortFields} were selected for
 */
record DocOrder(
    int docCount, int[][] docMaps, List<String> sortFields, Map<String, Float> filterShares) {}
