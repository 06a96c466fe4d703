package wulan.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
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
    assertThatThrownBy(() -> files.recycleSegments(new TreeSet<>(List.of(2L))))
        .hasMessage("injected");
    files.recycleSegments(new TreeSet<>(List.of(3L)));
    assertThat(disk.listFiles()).containsExactly("segment-0000000003", "spare");
  }

  /** The log asks for a spare when it starts a segment, and releases the oldest one only later. */
  @Test
  void reusesReleasedSegmentsInsteadOfWritingZeros() throws IOException {
    SegmentFiles files = new SegmentFiles(new SimulatedDisk().getRoot(), SEGMENT_BYTES);
    files.recycleSegments(new TreeSet<>(List.of(1L)));
    int reusedCount = 0;
    for (long segment = 1; segment <= 20; segment++) {
      DiskFile file = files.openSegment(segment);
      reusedCount += file.readBytes(0, 1)[0];
      file.writeBytes(0, ByteBuffer.wrap(new byte[] {1}));
      files.recycleSegments(new TreeSet<>(List.of(segment - 2)));
      files.recycleSegments(new TreeSet<>(List.of(segment - 1)));
    }

    assertThat(reusedCount).isEqualTo(16);
  }
}
