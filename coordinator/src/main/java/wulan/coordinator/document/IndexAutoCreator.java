package wulan.coordinator.document;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.api.write.WriteItem;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexNames;
import wulan.state.index.IndexResolver;
import wulan.state.job.Job;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** Creates the missing indices that writes address, with one master request for each name. */
final class IndexAutoCreator {
  private static final long MIN_TIMEOUT_NANOS = Nanos.ofSeconds(1);

  private final Scheduler scheduler;
  private final MasterClient masterClient;

  IndexAutoCreator(Scheduler scheduler, MasterClient masterClient) {
    this.scheduler = scheduler;
    this.masterClient = masterClient;
  }

  /**
   * Calls {@code next}, inline if nothing is missing, with the failure of each name that was not
   * created. The master refuses each creation once the credential {@code credentialName} of {@code
   * state} is deleted.
   */
  void createMissingIndices(
      ClusterState state,
      List<DocumentWrite> writes,
      @Nullable String credentialName,
      long deadlineNanos,
      Consumer<Map<String, Failure>> next) {
    Set<String> missingNames = null;
    for (DocumentWrite write : writes) {
      if (isMissing(state, write.index()) && createsIndex(write)) {
        missingNames = missingNames == null ? new LinkedHashSet<>() : missingNames;
        missingNames.add(write.index());
      }
    }
    if (missingNames != null) {
      // No item creates an index under a name that another item requires to be an alias.
      writes.stream()
          .filter(DocumentWrite::requireAlias)
          .map(DocumentWrite::index)
          .forEach(missingNames::remove);
    }
    if (missingNames == null || missingNames.isEmpty()) {
      next.accept(Map.of());
      return;
    }
    Map<String, Failure> failures = new HashMap<>();
    Set<String> pendingNames = new HashSet<>(missingNames);
    for (String name : missingNames) {
      Runnable markDone =
          () -> {
            pendingNames.remove(name);
            if (pendingNames.isEmpty()) {
              next.accept(failures);
            }
          };
      createIndex(
          state,
          name,
          credentialName,
          deadlineNanos,
          Callback.createCallback(
              _ -> markDone.run(),
              failure -> {
                failures.put(name, failure.getFailure());
                markDone.run();
              }));
    }
  }

  /** Returns whether {@code name} is neither an index nor an alias. */
  private static boolean isMissing(ClusterState state, String name) {
    return state.getIndex(name) == null && state.getAliasedIndices(name).isEmpty();
  }

  /** A delete creates an index only to keep the tombstone of an external version. */
  private static boolean createsIndex(DocumentWrite write) {
    return !(write.action() instanceof WriteItem.Delete)
        || write.condition() instanceof WriteItem.ExternalVersion;
  }

  private void createIndex(
      ClusterState state,
      String name,
      @Nullable String credentialName,
      long deadlineNanos,
      Callback<ClusterState> callback) {
    try {
      IndexNames.validateIndexName(name);
      checkCreationAllowed(state, name);
    } catch (WulanException failure) {
      callback.onFailure(failure);
      return;
    }
    CreateIndexRequest request =
        new CreateIndexRequest(
            new IndexUuid(Ids.generateId(scheduler.getRandom())),
            name,
            Settings.EMPTY,
            Json.createObject(),
            List.of());
    // Once the write is acknowledged, a get through any other node must find the index.
    masterClient
        .bindCredential(Job.CredentialId.findInState(state, credentialName))
        .submitRequest(
            request,
            MasterClient.Completion.VISIBLE,
            Math.max(MIN_TIMEOUT_NANOS, deadlineNanos - scheduler.getNanos()),
            callback);
  }

  private static void checkCreationAllowed(ClusterState state, String name) {
    List<String> rules = ClusterSettings.AUTO_CREATE_INDEX.getValue(state);
    for (String rule : rules) {
      if (rule.equals("true")
          || Wildcards.matchesPattern(rule.startsWith("+") ? rule.substring(1) : rule, name)) {
        return;
      }
      if (rule.equals("false")
          || (rule.startsWith("-") && Wildcards.matchesPattern(rule.substring(1), name))) {
        break;
      }
    }
    throw new Failure(
            404,
            IndexResolver.INDEX_NOT_FOUND,
            "no such index ["
                + name
                + "] and ["
                + ClusterSettings.AUTO_CREATE_INDEX.key()
                + "] is "
                + rules)
        .withDetail("index", name)
        .toException();
  }
}
