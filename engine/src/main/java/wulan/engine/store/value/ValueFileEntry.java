package wulan.engine.store.value;

import java.util.List;

/**
 * A value file in a commit.
 *
 * @param length the committed prefix, which ends with a table of checksums. An appended file can be
 *     longer, and the rest is ignored
 * @param origins the origins of its values; see {@link ValueReference}
 * @param compacted whether the garbage collection wrote it, so that it has a table of offsets
 */
public record ValueFileEntry(String name, long length, List<Integer> origins, boolean compacted) {}
