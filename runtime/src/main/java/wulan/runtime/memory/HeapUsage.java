package wulan.runtime.memory;

/**
 * What {@link HeapGuard} has observed of a task that keeps allocating.
 *
 * @param allocatedBytes what the task has allocated since its start, garbage included
 * @param endangersNode whether the task appears to be filling the heap
 */
public record HeapUsage(long allocatedBytes, boolean endangersNode) {}
