package wulan.runtime.disk;

import wulan.runtime.NodeId;
import wulan.runtime.codec.Since;

/**
 * The durable identity of a data directory, and the number of times that it has been started.
 *
 * @param formatVersion the highest format version that the directory can hold; see {@link
 *     NodeFormat}
 * @param formatClusterUuid the cluster that has finalized {@code formatVersion}, or 0 if that
 *     version needed no finalization
 */
public record BootRecord(
    NodeId nodeId,
    long bootCount,
    @Since(value = 2, defaultValue = "1") int formatVersion,
    @Since(2) long formatClusterUuid) {}
