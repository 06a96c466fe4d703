package wulan.state.node;

import wulan.runtime.codec.TypeId;

/**
 * An earlier process of a node that an in-sync entry names.
 *
 * @param summary what the masters know of that process
 * @param diskStatus how much of its writes the disk of the node's registered process has
 */
public record EarlierBoot(BootSummary summary, DiskStatus diskStatus) {
  /** How a disk compares with what a process wrote. */
  public enum DiskStatus {
    /** Nothing is known to be missing, but a disk that was rolled back can look the same. */
    @TypeId(0)
    UNPROVEN,
    /** The disk holds the token of the process's clean shutdown, and so all of its writes. */
    @TypeId(1)
    COMPLETE,
    /** The disk lacks the process, or a WAL position that the process reported. */
    @TypeId(2)
    OLD
  }
}
