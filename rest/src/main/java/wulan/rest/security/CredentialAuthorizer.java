package wulan.rest.security;

import java.util.LinkedHashSet;
import java.util.Set;
import wulan.rest.http.Access;
import wulan.rest.http.Authorizer;
import wulan.rest.http.UnconfirmedRefusalException;
import wulan.runtime.Callback;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.Credential;

/**
 * Authorizes one request of a credential of the cluster state. Each check reads the latest state,
 * and a refusal that a later state could lift is a 503, which clients retry, unless a lease covers
 * it.
 */
final class CredentialAuthorizer implements Authorizer {
  private record Check(Access access, String indexExpression) {}

  private final String name;
  private final String secret;
  private final ClusterView clusterView;
  private final Set<Check> passedChecks = new LinkedHashSet<>();

  /** The checker of the latest state in which the secret and all checks have passed. */
  private GrantChecker checker;

  private Access highestAccess = Access.SEARCH;

  /** Throws a 401 unless {@code secret} is that of the credential {@code name}. */
  CredentialAuthorizer(String name, String secret, ClusterView clusterView) {
    this.name = name;
    this.secret = secret;
    this.clusterView = clusterView;
    boolean current = isCurrent();
    ClusterState state = clusterView.getState();
    try {
      checker = authenticateClient(state);
    } catch (WulanException refusal) {
      throw current
          ? refusal
          : new UnconfirmedRefusalException(refusal, state.version(), clusterView);
    }
  }

  @Override
  public synchronized void authorizeRequest(Access access, String indexExpression) {
    runCheck(() -> checker.checkAccess(access, indexExpression));
    passedChecks.add(new Check(access, indexExpression));
    if (access.compareTo(highestAccess) > 0) {
      highestAccess = access;
    }
  }

  @Override
  public synchronized void repeatChecks() {
    runCheck(() -> {});
  }

  @Override
  public String getClientName() {
    return name;
  }

  @Override
  public String findCredentialName() {
    return name;
  }

  @Override
  public boolean isRevocable() {
    return true;
  }

  @Override
  public synchronized Access getHighestAccess() {
    return highestAccess;
  }

  @Override
  public boolean isCurrent() {
    return clusterView.hasLease();
  }

  @Override
  public void awaitCurrent(long timeoutNanos, Callback<Unit> callback) {
    clusterView.awaitLease(timeoutNanos, callback.onResult(_ -> callback.onSuccess(Unit.INSTANCE)));
  }

  /** Moves {@link #checker} to the latest state, and then runs {@code check}. */
  private void runCheck(Runnable check) {
    // A lease covers the states that are read after it.
    boolean current = isCurrent();
    ClusterState state = clusterView.getState();
    // A deleted secret never becomes valid again, so this 401 needs no lease.
    GrantChecker latest = state == checker.state() ? checker : authenticateClient(state);
    try {
      if (latest != checker) {
        passedChecks.forEach(
            passed -> latest.checkAccess(passed.access(), passed.indexExpression()));
        checker = latest;
      }
      check.run();
    } catch (WulanException refusal) {
      throw current
          ? refusal
          : new UnconfirmedRefusalException(refusal, state.version(), clusterView);
    }
  }

  private GrantChecker authenticateClient(ClusterState state) {
    Credential credential = state.credentials().get(name);
    if (credential == null || !Secrets.matchesHash(secret, credential.secretHash())) {
      throw CredentialGuard.createUnauthenticated(CredentialGuard.WRONG_SECRET);
    }
    return new GrantChecker(name, credential, state);
  }
}
