package wulan.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.simulation.SimulatedDisk;

final class FinalizationFlushTest {
  private static final String DOCUMENT_ID = "before-the-finalization";

  @Test
  void earlierWriteSurvivesACorruptGroupWithoutParity() throws IOException {
    ShardFixture fixture = new ShardFixture(1, 1);
    DataNode node = fixture.nodes.getFirst();
    fixture.putDocument(DOCUMENT_ID, "1");
    fixture.finalizeUpgrade();
    fixture.runForMillis(5000);
    fixture.putDocument("later", "2");
    node.crashNode();
    Disk wal = node.machine.getDisk().getRoot().openDirectory("wal");
    DiskFile segment = wal.openFile("segment-0000000001");
    String content = new String(segment.readBytes(0, (int) segment.getSize()), ISO_8859_1);
    SimulatedDisk.corruptByte(segment, content.indexOf(DOCUMENT_ID));

    node.startNode();

    fixture.waitUntil(() -> fixture.isActive(node));
    assertThat(fixture.getDocument(DOCUMENT_ID)).isEqualTo("1");
    assertThat(fixture.getDocument("later")).isEqualTo("2");
  }
}
