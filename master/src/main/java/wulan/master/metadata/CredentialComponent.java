package wulan.master.metadata;

import wulan.master.MasterComponent;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.admin.PutCredentialRequest;

/** Stores credentials in the cluster state. */
public final class CredentialComponent implements MasterComponent {
  private static final int MAX_CREDENTIAL_COUNT = 1_000;

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    if (!(request instanceof PutCredentialRequest put)) {
      return false;
    }
    ClusterState state = builder.getState();
    // A late retry must not bring back a credential that has been deleted since.
    if (state.recentRequestIds().contains(put.requestId())) {
      return true;
    }
    boolean exists = state.credentials().containsKey(put.name());
    if (!exists && put.credential() == null) {
      throw new WulanException(
          404, "resource_not_found_exception", "credential [" + put.name() + "] does not exist");
    }
    if (exists && put.credential() != null) {
      throw new WulanException(
          409,
          "resource_already_exists_exception",
          "credential [" + put.name() + "] exists; delete it first, or choose another name");
    }
    if (!exists && state.credentials().size() >= MAX_CREDENTIAL_COUNT) {
      throw WulanException.createIllegalArgument(
          "a cluster holds at most " + MAX_CREDENTIAL_COUNT + " credentials");
    }
    builder.applyChange(new StateChange.PutCredential(put.name(), put.credential()));
    builder.applyChange(new StateChange.RecordRequest(put.requestId()));
    return true;
  }

  @Override
  public void reconcileState(StateBuilder builder) {}
}
