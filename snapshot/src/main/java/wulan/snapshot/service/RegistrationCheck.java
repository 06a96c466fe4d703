package wulan.snapshot.service;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.task.Scheduler;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.repository.MountCheck;
import wulan.state.backup.BackupState;
import wulan.state.backup.RepositoryDefinition;

/** Runs the {@link MountCheck} that precedes the registration of a repository. Data loop only. */
public record RegistrationCheck(
    Scheduler scheduler, RepositoryClient client, BlobStore.Factory stores) {
  /** A registered location that takes longer to resolve is on a hung mount, not an absent one. */
  private static final long RESOLUTION_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /**
   * Opens the store, which checks the settings, and runs {@link MountCheck#prepareRegistration}.
   */
  public void prepareRegistration(
      RepositoryDefinition definition,
      BackupState backups,
      boolean verify,
      Callback<Unit> callback) {
    Consumer<Set<String>> checkMount =
        names ->
            client.runAction(
                definition,
                repository -> MountCheck.prepareRegistration(repository, backups, names, verify),
                callback);
    if (!verify || definition.findLocation() == null) {
      checkMount.accept(Set.of());
      return;
    }
    client.<Optional<String>>runTask(
        definition,
        repository ->
            repository.readRoot().isMissing()
                ? Optional.of(stores.resolveLocation(definition))
                : Optional.empty(),
        callback.onResult(
            directoryWithoutRoot ->
                directoryWithoutRoot.ifPresentOrElse(
                    directory -> listRegisteredNames(definition, directory, backups, checkMount),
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
