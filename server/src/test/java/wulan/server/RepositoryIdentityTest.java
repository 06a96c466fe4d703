package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.repository.BlobStores;
import wulan.runtime.codec.FormatVersions;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RetentionRegister;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.settings.Settings;

/** One repository under two names, and a copy of a repository under the original's name. */
class RepositoryIdentityTest {
  private static final String RENAMING = "{'rename_pattern':'.+','rename_replacement':'restored'}";

  private SnapshotCluster backups;

  @BeforeEach
  void takeSnapshot(@TempDir Path directory) throws IOException {
    backups = new SnapshotCluster(directory, 1);
    backups.createIndex("cars", "");
    backups.takeSnapshot("backups/monday", "cars");
  }

  @AfterEach
  void stopCluster() throws IOException {
    backups.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAndKeepsADeletedSnapshotInACopy(boolean inPlace) throws Exception {
    Path original = backups.repositoryPath.resolve("backups");
    Path copy = backups.repositoryPath.resolve("copy");
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(original.relativize(path)));
      }
    }
    backups.send(200, "DELETE", "/_snapshot/backups/monday", null);
    if (inPlace) {
      backups.cluster.stopNode(0);
      Files.move(original, original.resolveSibling("old"));
      Files.move(copy, original);
      backups.cluster.startNode(0);
      backups.cluster.waitForGreen();
    } else {
      backups.registerRepository("backups", "'location':'copy'");
    }

    backups.takeSnapshot("backups/tuesday", "cars");
    assertThat(backups.restoreSnapshot("backups/monday", RENAMING)).isZero();

    assertThat(backups.listIds("restored")).containsExactly("first");
    assertThat(backups.listSnapshots("backups")).containsExactly("monday", "tuesday");
    backups.send(200, "DELETE", "/_snapshot/backups/monday", null);
    assertThat(backups.listSnapshots("backups")).containsExactly("tuesday");
  }

  @Test
  void namesTheCauseIfACopyIsMergedWithAnotherStateOfItsRoot() throws IOException {
    Path earlierPointer = backups.listBlobs("backups/root", "current-").getFirst();
    backups.takeSnapshot("backups/tuesday", "cars");
    Files.createFile(earlierPointer);

    assertThat(backups.send(500, "GET", "/_snapshot/backups/_all", null).toString())
        .contains("copied over", earlierPointer.getFileName().toString());

    Files.delete(earlierPointer);
    assertThat(backups.listSnapshots("backups")).containsExactly("monday", "tuesday");
  }

  @Test
  void startsNoRepositoryInABareMountPointUntilItIsRegisteredAgain() throws IOException {
    Path location = backups.repositoryPath.resolve("backups");
    Files.move(location, location.resolveSibling("unmounted"));

    assertThat(
            backups
                .cluster
                .sendRequest("PUT", "/_snapshot/backups/tuesday?wait_for_completion=true", null)
                .body())
        .contains("not mounted")
        .doesNotContain("SUCCESS");
    assertThat(location).doesNotExist();

    String definition = "{'type':'fs','settings':{'location':'backups'}}";
    assertThat(backups.send(500, "PUT", "/_snapshot/backups", definition).toString())
        .contains("not mounted", "verify=false");
    assertThat(location).doesNotExist();

    backups.send(200, "PUT", "/_snapshot/backups?verify=false", definition);
    assertThat(backups.takeSnapshot("backups/tuesday", "cars").path("state").asText())
        .isEqualTo("SUCCESS");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheFirstSnapshotUntilTheRemount(boolean verify) throws IOException {
    Path location = backups.repositoryPath.resolve("new");
    backups.send(
        200,
        "PUT",
        "/_snapshot/new?verify=" + verify,
        "{'type':'fs','settings':{'location':'new'}}");
    Path unmounted = Files.move(location, location.resolveSibling("unmounted"));
    Files.createDirectory(location);

    assertThat(
            backups
                .send(500, "PUT", "/_snapshot/new/first?wait_for_completion=true", null)
                .toString())
        .contains("not mounted");
    assertThat(location).isEmptyDirectory();

    Files.move(unmounted, location, StandardCopyOption.REPLACE_EXISTING);
    assertThat(backups.takeSnapshot("new/first", "cars").path("state").asText())
        .isEqualTo("SUCCESS");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backups", "unused"})
  void refusesEveryRegistrationOfAnUnmountedLocation(String name) throws IOException {
    String definition = "{'type':'fs','settings':{'location':'%s'}}";
    backups.send(200, "PUT", "/_snapshot/" + name, definition.formatted(name));
    Path directory = backups.repositoryPath.resolve(name);
    Files.createSymbolicLink(directory.resolveSibling("link"), directory);
    List<String> locations = List.of(name, name + "/", "./" + name, directory.toString(), "link");
    Path unmounted = Files.move(directory, directory.resolveSibling("unmounted"));
    Files.createDirectory(directory);

    for (String location : locations) {
      for (String path : List.of("/_snapshot/" + name, "/_snapshot/other")) {
        assertThat(backups.send(500, "PUT", path, definition.formatted(location)).toString())
            .contains("not mounted");
      }
    }
    assertThat(directory).isEmptyDirectory();
    backups.send(200, "PUT", "/_snapshot/other", definition.formatted("other"));

    Files.move(unmounted, directory, StandardCopyOption.REPLACE_EXISTING);
    for (String location : locations) {
      backups.send(200, "PUT", "/_snapshot/" + name, definition.formatted(location));
    }
    assertThat(backups.takeSnapshot(name + "/tuesday", "cars").path("state").asText())
        .isEqualTo("SUCCESS");
  }

  /** The unmount leaves a dangling link if {@code location} is below the mount point. */
  @ParameterizedTest
  @ValueSource(strings = {"mount", "mount/market"})
  void refusesTheUnmountedTargetOfARegisteredSymbolicLink(String location) throws IOException {
    String definition = "{'type':'fs','settings':{'location':'%s'}}";
    Path mountPoint = backups.repositoryPath.resolve("mount");
    Path directory = Files.createDirectories(backups.repositoryPath.resolve(location));
    Files.createSymbolicLink(mountPoint.resolveSibling("absolute"), directory);
    Files.createSymbolicLink(mountPoint.resolveSibling("relative"), Path.of("absolute"));
    backups.registerRepository("linked", "'location':'relative'");
    backups.takeSnapshot("linked/monday", "cars");
    Path unmounted = Files.move(mountPoint, mountPoint.resolveSibling("unmounted"));
    Files.createDirectory(mountPoint);

    for (String path : List.of("/_snapshot/linked", "/_snapshot/other")) {
      assertThat(backups.send(500, "PUT", path, definition.formatted(location)).toString())
          .contains("not mounted");
      backups.send(500, "PUT", path, definition.formatted("absolute"));
    }
    assertThat(mountPoint).isEmptyDirectory();
    backups.send(200, "PUT", "/_snapshot/other", definition.formatted("other"));

    Files.move(unmounted, mountPoint, StandardCopyOption.REPLACE_EXISTING);
    backups.send(200, "PUT", "/_snapshot/linked", definition.formatted(location));
    assertThat(backups.listSnapshots("linked")).containsExactly("monday");
  }

  @Test
  void registersANewDirectoryBesideALocationWithACyclicLink() throws IOException {
    Path directory = backups.repositoryPath.resolve("backups");
    Files.move(directory, directory.resolveSibling("moved"));
    Files.createSymbolicLink(directory, directory);

    backups.send(200, "PUT", "/_snapshot/new", "{'type':'fs','settings':{'location':'new'}}");
  }

  @Test
  void reportsABareMountPointInsteadOfAnEmptyRepository() throws IOException {
    Path location = backups.repositoryPath.resolve("backups");
    Files.move(location, location.resolveSibling("unmounted"));

    for (String request :
        List.of(
            "GET /_cat/snapshots/backups",
            "GET /_snapshot/backups/_all",
            "GET /_snapshot/backups/monday/_status",
            "POST /_snapshot/backups/_verify",
            "POST /_snapshot/backups/_cleanup",
            "POST /_snapshot/backups/monday/_restore",
            "DELETE /_snapshot/backups/m*")) {
      String[] parts = request.split(" ");
      assertThat(backups.cluster.sendRequest(parts[0], parts[1], null).body())
          .as(request)
          .contains("not mounted");
    }
  }

  @Test
  void reportsAForeignOwnerTokenUntilTheRepositoryIsClaimed() throws Exception {
    String policyPath = "/_plugins/_sm/policies/yearly";
    backups.send(
        201,
        "POST",
        policyPath,
        "{'creation':{'schedule':{'cron':{'expression':'0 3 1 1 *'}}},'snapshot_config':{'repository':'backups'}}");
    backups.takeSnapshot("backups/tuesday", "cars");
    TestCluster.waitUntil(() -> findRetentionRegister() != null);
    RetentionRegister register = findRetentionRegister();
    // An earlier retention can have created the register, and this snapshot's would overwrite it.
    long generation = openRepository().readRoot().generation();
    TestCluster.waitUntil(() -> register.readContent().content().rootGeneration() >= generation);
    TestCluster.waitUntil(() -> tryWriteForeignToken(register));

    backups.takeSnapshot("backups/wednesday", "cars");
    TestCluster.waitUntil(
        () -> backups.send(200, "GET", policyPath, null).path("repository_contested").asBoolean());
    assertThat(backups.send(200, "GET", policyPath, null).path("last_failure").asText())
        .contains("POST /_snapshot/backups/_claim");

    backups.send(200, "POST", "/_snapshot/backups/_claim", null);

    assertThat(backups.send(200, "GET", policyPath, null).path("last_failure").isNull()).isTrue();
    assertThat(backups.listSnapshots("backups")).containsExactly("monday", "tuesday", "wednesday");
  }

  @Test
  void listsTheDeletionTimeOfAMarkedSnapshot() throws IOException {
    Repository repository = openRepository();
    SnapshotEntry entry = repository.readRoot().listSnapshots().getFirst();
    // The flag keeps the master from replacing the marks of this unknown token.
    new RetentionRegister(repository, entry.clusterUuid())
        .replaceContent(
            null,
            new RetentionRegister.Content(
                1, true, 0, List.of(new RetentionRegister.Mark(entry.runId(), 1, 60_000))));

    assertThat(
            backups
                .send(200, "GET", "/_snapshot/backups/monday", null)
                .at("/snapshots/0/metadata/sm_deletion_time")
                .asText())
        .isEqualTo("1970-01-01T00:01:00Z");
  }

  /** Returns false if a retention of the master has written the register in between. */
  private static boolean tryWriteForeignToken(RetentionRegister register) throws IOException {
    RetentionRegister.Stored expected = register.readContent();
    try {
      register.replaceContent(expected, new RetentionRegister.Content(1, false, 0, List.of()));
      return true;
    } catch (IOException conflict) {
      assertThat(conflict).hasMessageContaining("has changed since it was read");
      return false;
    }
  }

  private RetentionRegister findRetentionRegister() throws IOException {
    Repository repository = openRepository();
    RetentionRegister register =
        new RetentionRegister(repository, repository.readRoot().entries().getFirst().clusterUuid());
    return register.readContent() == null ? null : register;
  }

  private Repository openRepository() throws IOException {
    RepositoryDefinition definition =
        new RepositoryDefinition(
            "backups", "fs", Settings.EMPTY.withSetting("location", "backups"));
    return new Repository(
        definition,
        new BlobStores(backups.repositoryPath).openStore(definition),
        FormatVersions.getLatest());
  }

  @Test
  void deletesNoSnapshotThatIsRestoredThroughAnotherName() {
    backups.registerRepository("reader", "'location':'backups','readonly':true");
    backups.enableAllocation(false);
    backups.send(200, "POST", "/_snapshot/reader/monday/_restore", RENAMING);

    backups.send(503, "DELETE", "/_snapshot/backups/monday", null);

    backups.enableAllocation(true);
    backups.cluster.waitForGreen();
    assertThat(backups.listIds("restored")).containsExactly("first");
  }
}
