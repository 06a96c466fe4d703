package wulan.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.snapshot.repository.BlobStore;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.settings.Settings;

/**
 * The contract of {@link BlobStore}. The {@code s3} cases run when {@code bin/test-s3} has started
 * a real server, and the {@code memory-s3} ones always.
 */
class BlobStoreTest {
  private static final String S3_ENDPOINT = System.getenv("WULAN_S3_ENDPOINT");

  @TempDir Path directory;
  @AutoClose private final MemoryS3Server memoryServer = new MemoryS3Server();

  BlobStoreTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(strings = {"fs", "memory-s3", "s3"})
  void writesListsReadsAndDeletesBlobs(String type) throws IOException {
    BlobStore store = openStore(type, "backups");
    byte[] bytes = new byte[3 << 20];
    new Random(1).nextBytes(bytes);
    store.writeBlob("shards/1/a", bytes, bytes.length - 1);
    store.writeBlob("shards/1/empty", bytes, 0);
    store.writeBlob("shards/10/other", bytes, 1);
    byte[] range = new byte[2 << 20];

    store.readRange("shards/1/a", 7, range, range.length);

    assertThat(range).isEqualTo(Arrays.copyOfRange(bytes, 7, 7 + range.length));
    assertThat(store.readBlob("shards/1/a")).isEqualTo(Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(store.listBlobs("shards/1")).isEqualTo(Map.of("a", bytes.length - 1L, "empty", 0L));
    assertThatThrownBy(() -> store.readRange("shards/10/other", 0, range, 2))
        .isInstanceOf(EOFException.class);
    store.deleteBlobs(List.of("shards/1/a", "shards/1/absent"));
    assertThat(store.listBlobs("shards/1")).containsOnlyKeys("empty");
    assertThat(store.listBlobs("absent")).isEmpty();
    assertThatThrownBy(() -> store.readBlob("shards/1/a")).isInstanceOf(NoSuchFileException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fs", "memory-s3", "s3"})
  void losesNoConcurrentIncrementOfARegister(String type) throws Exception {
    BlobStore store = openStore(type, "backups");
    int writerCount = 6;
    int incrementCount = 15;
    Callable<Void> writer =
        () -> {
          for (int done = 0; done < incrementCount; ) {
            BlobStore.Register register = store.readRegister("counter");
            int next = register == null ? 1 : ByteBuffer.wrap(register.bytes()).getInt() + 1;
            byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt(next).array();
            done +=
                store.replaceRegister("counter", register == null ? null : register.tag(), bytes)
                    ? 1
                    : 0;
          }
          return null;
        };

    try (ExecutorService executor = Executors.newFixedThreadPool(writerCount)) {
      for (Future<Void> result : executor.invokeAll(Collections.nCopies(writerCount, writer))) {
        result.get();
      }
    }

    assertThat(ByteBuffer.wrap(store.readRegister("counter").bytes()).getInt())
        .isEqualTo(writerCount * incrementCount);
    store.deleteRegister("counter");
    assertThat(store.readRegister("counter")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fs", "memory-s3", "s3"})
  void listsNoSubdirectory(String type) throws IOException {
    BlobStore store = openStore(type, "backups");
    store.writeBlob("snapshots/blob", new byte[1], 1);
    store.writeBlob("snapshots/1-nested/blob", new byte[1], 1);

    assertThat(store.listBlobs("snapshots")).containsOnlyKeys("blob");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fs", "memory-s3", "s3"})
  void listsTheTopDirectory(String type) throws IOException {
    BlobStore store = openStore(type, "backups");
    store.writeBlob("marker", new byte[1], 1);
    store.writeBlob("snapshots/blob", new byte[1], 1);

    assertThat(store.listBlobs("")).containsOnlyKeys("marker");
  }

  @Test
  void repeatsACallUntilItHasUsedUpTheClosedConnections() throws IOException {
    BlobStore store = memoryServer.openStore();
    store.writeBlob("blob", new byte[1], 1);
    memoryServer.droppedRequestCount.set(10);

    assertThat(store.readBlob("blob")).hasSize(1);
  }

  @Test
  void distinguishesABrokenConnectionFromAShortBlob() throws IOException {
    BlobStore store = memoryServer.openStore();
    byte[] bytes = new byte[1000];
    store.writeBlob("blob", bytes, bytes.length);
    assertThatThrownBy(() -> store.readRange("blob", bytes.length, bytes, 1))
        .isInstanceOf(EOFException.class);

    memoryServer.truncatesBodies = true;

    assertThatThrownBy(() -> store.readRange("blob", 0, bytes, bytes.length))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(EOFException.class);
  }

  @Test
  void storesNoUploadThatIsCorruptedInTransit() throws IOException {
    BlobStore store = memoryServer.openStore();
    memoryServer.corruptsBodies = true;

    assertThatThrownBy(() -> store.writeBlob("shards/blob", new byte[10], 5))
        .hasMessageContaining("BadDigest");
    assertThatThrownBy(() -> store.replaceRegister("root", null, new byte[10]))
        .hasMessageContaining("BadDigest");

    assertThat(store.listBlobs("shards")).isEmpty();
    assertThat(store.readRegister("root")).isNull();
  }

  @Test
  void reservesSpaceBesideTheRootOfADirectory() throws IOException {
    BlobStore store = new FileBlobStore(directory);
    byte[] bytes = new byte[1 << 20];

    store.replaceRegister("root", null, new byte[1]);
    store.replaceRegister("root", store.readRegister("root").tag(), bytes);

    assertThat(directory.resolve("root/reserve").toFile().length()).isGreaterThan(bytes.length);
    assertThat(store.readRegister("root").bytes()).isEqualTo(bytes);
  }

  @Test
  void startsNoRepositoryInABareMountPoint() throws IOException {
    Path mountPoint = Files.createDirectory(directory.resolve("daily backups"));
    String entry = "nas:/backups\t" + directory + "/daily\\040backups/ nfs defaults 0 0\n";
    String rootEntry = "/dev/sda1 / ext4 defaults 0 1\n";
    MountTable mounts =
        new MountTable(
            Files.writeString(
                directory.resolve("fstab"), rootEntry + "#old " + directory + " nfs\n" + entry),
            Files.writeString(directory.resolve("mounts"), rootEntry),
            List.of(),
            directory);
    BlobStore store = new FileBlobStore(mountPoint.resolve("market"), mounts);

    assertThatThrownBy(() -> store.replaceRegister("root", null, new byte[1]))
        .hasMessageContaining(mountPoint + ", which is not mounted");
    assertThat(mountPoint).isEmptyDirectory();
    BlobStore localStore = new FileBlobStore(directory.resolve("daily backups-2"), mounts);
    assertThat(localStore.replaceRegister("root", null, new byte[1])).isTrue();

    Files.writeString(mounts.activeMounts(), rootEntry + entry);
    assertThat(store.replaceRegister("root", null, new byte[1])).isTrue();
  }

  @Test
  void startsNoRepositoryInTheBareMountPointOfASystemdUnit() throws IOException {
    Path table = Files.writeString(directory.resolve("table"), "/dev/sda1 / ext4 defaults 0 1\n");
    Path mountPoint = Files.createDirectory(directory.resolve("backups"));
    Path units = Files.createDirectory(directory.resolve("units"));
    Files.writeString(
        units.resolve("backups.mount"), "[Mount]\nWhat=nas:/backups\nWhere=" + mountPoint + "\n");
    Files.writeString(units.resolve("other.mount"), "[Mount]\n#Where=" + directory + "\n");
    MountTable mounts =
        new MountTable(
            directory.resolve("absent"),
            table,
            List.of(directory.resolve("none"), units),
            directory);
    BlobStore store = new FileBlobStore(mountPoint.resolve("market"), mounts);

    assertThatThrownBy(() -> store.replaceRegister("root", null, new byte[1]))
        .hasMessageContaining("backups.mount declares a file system on " + mountPoint);

    Files.writeString(table, "nas:/backups " + mountPoint + " nfs rw 0 0\n");
    assertThat(store.replaceRegister("root", null, new byte[1])).isTrue();
  }

  /** The table lists the directory, as it does for one of the {@code ReadWritePaths} of systemd. */
  @ParameterizedTest
  @ValueSource(strings = {"mnt/backups", "media/nas/backups"})
  void startsNoRepositoryInADirectoryForMountPoints(String name) throws IOException {
    Path mountPoint = Files.createDirectories(directory.resolve(name));
    Path table =
        Files.writeString(directory.resolve("table"), "/dev/sda1 " + mountPoint + " ext4 rw 0 1\n");
    Path location = mountPoint.resolve("market");
    BlobStore store =
        new FileBlobStore(location, new MountTable(table, table, List.of(), directory));

    assertThatThrownBy(() -> store.replaceRegister("root", null, new byte[1]))
        .hasMessageContaining("not mounted");
    assertThat(mountPoint).isEmptyDirectory();

    // A repository that an earlier release has started there stays in use.
    new FileBlobStore(location).replaceRegister("root", null, new byte[1]);
    assertThat(store.replaceRegister("retention", null, new byte[1])).isTrue();
  }

  @Test
  @ExpectedToFail("An undeclared mount point outside /mnt and /media is a local directory.")
  void startsNoRepositoryInAnUndeclaredMountPoint() throws IOException {
    Path table = Files.writeString(directory.resolve("table"), "/dev/sda1 / ext4 defaults 0 1\n");
    Path mountPoint = Files.createDirectory(directory.resolve("backups"));
    BlobStore store =
        new FileBlobStore(
            mountPoint.resolve("market"), new MountTable(table, table, List.of(), directory));

    assertThatThrownBy(() -> store.replaceRegister("root", null, new byte[1]))
        .hasMessageContaining("not mounted");
  }

  @Test
  void reportsAnErrorOfTheServerWithoutTheCredentials() throws IOException {
    BlobStore store = openStore("s3", "absent-bucket");

    assertThatThrownBy(() -> store.readRegister("root"))
        .hasMessageContaining("NoSuchBucket")
        .hasMessageNotContainingAny(
            System.getenv("AWS_ACCESS_KEY_ID"), System.getenv("AWS_SECRET_ACCESS_KEY"));
  }

  private BlobStore openStore(String type, String bucket) throws IOException {
    if (type.equals("memory-s3")) {
      return memoryServer.openStore();
    }
    assumeTrue(type.equals("fs") || S3_ENDPOINT != null, "WULAN_S3_ENDPOINT is not set");
    String name = UUID.randomUUID().toString();
    Settings settings =
        type.equals("fs")
            ? Settings.EMPTY.withSetting("location", name)
            : Settings.EMPTY
                .withSetting("bucket", bucket)
                .withSetting("base_path", name)
                .withSetting("endpoint", S3_ENDPOINT)
                .withSetting("path_style_access", true);
    return new BlobStores(directory).openStore(new RepositoryDefinition(name, type, settings));
  }
}
