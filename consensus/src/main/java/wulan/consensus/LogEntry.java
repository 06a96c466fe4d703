package wulan.consensus;

import org.jspecify.annotations.Nullable;

/**
 * One entry of the log. A leader's first entry has empty {@code data}.
 *
 * @param configuration the voters from this entry on, or null if they are unchanged
 */
@SuppressWarnings("ArrayRecordComponent")
public record LogEntry(long term, long index, @Nullable Configuration configuration, byte[] data) {}
