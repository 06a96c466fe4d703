package wulan.master.service;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Feature;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;

/**
 * The credentials that one term has deleted, if it began before format version 5. An attempt then
 * names no credential, so its sender checks that. The check counts only if the sender had applied
 * every deletion. State loop only.
 */
final class CredentialDeletions {
  private final boolean enabled;

  /** The IDs under which the state records the deleting requests. */
  private final Set<Long> recordIds = new HashSet<>();

  /** {@code state} is the first state of the term. */
  CredentialDeletions(ClusterState state) {
    enabled = !Feature.REQUEST_CREDENTIALS.isEnabled(state.formatVersion());
  }

  /** Notes the {@code changes} of the request that the state records as {@code recordId}. */
  void recordChanges(List<StateChange> changes, long recordId) {
    if (enabled
        && changes.stream()
            .anyMatch(
                change ->
                    change instanceof StateChange.PutCredential put && put.credential() == null)) {
      recordIds.add(recordId);
    }
  }

  /** Throws a 503 if {@code request} can be that of a credential which this term has deleted. */
  void checkRequest(ClusterState state, MasterRequest request, MasterCalls.Submit submit) {
    if (!recordIds.isEmpty()
        && submit.credential() == null
        && request.canActForClient()
        && precedesDeletion(state.recentRequestIds(), submit.precedingRequestId())) {
      throw new WulanException(
          503,
          MasterCalls.AUTHORIZATION_OUTDATED,
          "a credential was deleted after the request was authorized, so it was not executed; send it again");
    }
  }

  private boolean precedesDeletion(List<Long> recentIds, long precedingRequestId) {
    for (long id : recentIds.reversed()) {
      if (id == precedingRequestId) {
        return false;
      } else if (recordIds.contains(id)) {
        return true;
      }
    }
    return recentIds.size() == StateBuilder.MAX_RECENT_REQUEST_COUNT;
  }
}
