package wulan.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import wulan.runtime.Disk;
import wulan.simulation.SimulatedDisk;

class SegmentFilesTest {
  private static final int SEGMENT_BYTES = 4096;

  @Test
  void leavesNoGapBetweenSegmentsAfterFailedDeletion() throws IOException {
    Disk disk = new SimulatedDisk().getRoot();
    AtomicBoolean nextDeletionFails = new AtomicBoolean(true);
    Disk failingDisk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("deleteFile") && nextDeletionFails.getAndSet(false)) {
                    throw new IOException("injected");
                  }
                  return method.invoke(disk, arguments);
                });
    SegmentFiles files = new SegmentFiles(failingDisk, SEGMENT_BYTES);
    for (long segment = 1; segment <= 3; segment++) {
      files.openSegment(segment);
    }
    assertThatThrownBy(() -> files.recycleSegments(2)).hasMessage("injected");
    files.recycleSegments(3);
    assertThat(disk.listFiles()).containsExactly("segment-0000000003", "spare");
  }
}
