package wulan.runtime;

import java.io.IOException;
import java.util.random.RandomGenerator;

/** The durable identity of a data directory, and the number of times that it has been started. */
public record BootRecord(NodeId nodeId, long bootCount) {
  /** Reads or creates the record, increments its boot count, and makes that durable. */
  public static BootRecord recordBoot(Disk disk, RandomGenerator random) throws IOException {
    RecordFile<BootRecord> file = new RecordFile<>(disk, "node", BootRecord.class);
    BootRecord previous = file.readRecord();
    BootRecord current =
        previous == null
            ? new BootRecord(new NodeId(Ids.generateId(random)), 1)
            : new BootRecord(previous.nodeId, previous.bootCount + 1);
    file.writeRecord(current);
    return current;
  }
}
