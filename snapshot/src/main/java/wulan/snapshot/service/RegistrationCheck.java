package wulan.snapshot.service;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.task.Scheduler;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.repository.Repository;
import wulan.state.ClusterState;
import wulan.state.backup.BackupState;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.node.NodeInfo;

/**
 * Checks a location and creates its root, before it is registered as a repository. Data loop only.
 */
public record RegistrationCheck(
    Scheduler scheduler,
    RepositoryClient client,
    RepositoryVerifier verifier,
    BlobStore.Factory stores) {
  private static final Logger LOG = LoggerFactory.getLogger(RegistrationCheck.class);

  /** A registered location that takes longer to resolve is on a hung mount, not an absent one. */
  private static final long RESOLUTION_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /**
   * Opens the store, which checks the settings, and creates the root. With {@code verify}, the
   * checks come first, so that a refused registration leaves no root in a bare mount point.
   */
  public void prepareRegistration(
      ClusterState state,
      RepositoryDefinition definition,
      boolean verify,
      Callback<Unit> callback) {
    if (verify) {
      Callback<List<NodeInfo>> verified = callback.onResult(_ -> createRoot(definition, callback));
      checkMounted(
          definition,
          state.backups(),
          callback.onResult(_ -> verifier.verifyRepository(state, definition, verified)));
      return;
    }
    createRoot(
        definition,
        Callback.createCallback(
            callback::onSuccess,
            failure -> {
              if (RepositoryClient.isTransient(failure)) {
                LOG.warn(
                    "a repository is registered without a check of its root: {}",
                    failure.getMessage());
                callback.onSuccess(Unit.INSTANCE);
              } else {
                callback.onFailure(failure);
              }
            }));
  }

  private void createRoot(RepositoryDefinition definition, Callback<Unit> callback) {
    client.runAction(
        definition,
        repository -> {
          if (!definition.isReadOnly()) {
            repository.createRoot();
          }
        },
        callback);
  }

  /** Fails for a directory without a root that is registered in {@code backups}, under any name. */
  private void checkMounted(
      RepositoryDefinition definition, BackupState backups, Callback<Unit> callback) {
    Consumer<Set<String>> requireRootIfRegistered =
        names -> {
          if (names.isEmpty()) {
            callback.onSuccess(Unit.INSTANCE);
          } else {
            client.runAction(definition, Repository::readRoot, callback);
          }
        };
    client.<Optional<String>>runTask(
        definition,
        repository ->
            definition.findLocation() != null && repository.findRoot() == null
                ? Optional.of(stores.resolveLocation(definition))
                : Optional.empty(),
        callback.onResult(
            directoryWithoutRoot ->
                directoryWithoutRoot.ifPresentOrElse(
                    directory ->
                        listRegisteredNames(
                            definition, directory, backups, requireRootIfRegistered),
                    () -> callback.onSuccess(Unit.INSTANCE))));
  }

  /**
   * Passes on the names under which {@code directory} is registered. Each location is resolved in
   * the threads of its own repository, because that can block.
   */
  private void listRegisteredNames(
      RepositoryDefinition definition,
      String directory,
      BackupState backups,
      Consumer<Set<String>> onNames) {
    List<RepositoryDefinition> candidates =
        backups.repositories().values().stream()
            .filter(registered -> registered.findLocation() != null)
            .toList();
    Set<String> names = new HashSet<>();
    Set<RepositoryDefinition> pending = new HashSet<>(candidates);
    if (candidates.isEmpty()) {
      onNames.accept(names);
    }
    for (RepositoryDefinition registered : candidates) {
      boolean sameSetting = Objects.equals(registered.findLocation(), definition.findLocation());
      Consumer<Boolean> endComparison =
          sameDirectory -> {
            if (pending.remove(registered)) {
              if (sameSetting || sameDirectory) {
                names.add(registered.name());
              }
              if (pending.isEmpty()) {
                onNames.accept(names);
              }
            }
          };
      scheduler.scheduleTask(RESOLUTION_TIMEOUT_NANOS, () -> endComparison.accept(false));
      client.runWithoutStore(
          registered,
          () -> stores.resolveLocation(registered).equals(directory),
          Callback.createCallback(endComparison, _ -> endComparison.accept(false)));
    }
  }
}
