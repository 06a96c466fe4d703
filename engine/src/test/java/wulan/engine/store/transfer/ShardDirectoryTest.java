package wulan.engine.store.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardDirectoryTest {
  /** A failed fsync leaves the directories as this test creates them. */
  @Test
  void syncsDirectoriesThatAlreadyExist(@TempDir Path root) throws IOException {
    Path shards = root.resolve("shards");
    ShardDirectory directory = new ShardDirectory(shards.resolve("shard"));
    Files.createDirectories(directory.getIndexPath());
    Path events = root.resolve("events.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      directory.prepareIndex();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .contains(shards.toString(), directory.root().toString());
  }
}
