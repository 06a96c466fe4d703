package wulan.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.disk.NodeFormat;

class DiskKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "A node cannot start on a copy-on-write file system that another program keeps full.",
      withExceptions = AssertionError.class)
  void nodeStartsOnAFullCopyOnWriteFileSystem() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    NodeFormat.recordBoot(disk.getRoot(), new SplittableRandom(1));
    disk.setCopyOnWrite(true);
    disk.setFull(true);

    assertThatCode(() -> NodeFormat.recordBoot(disk.getRoot(), new SplittableRandom(1)))
        .doesNotThrowAnyException();
  }
}
