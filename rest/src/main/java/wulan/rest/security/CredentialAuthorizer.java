package wulan.rest.security;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import wulan.rest.http.Access;
import wulan.rest.http.Authorizer;
import wulan.rest.http.UnconfirmedRefusalException;
import wulan.runtime.Callback;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.Credential;
import wulan.state.job.Job;

/**
 * Authorizes one request of a credential of the cluster state. Each check reads the latest state.
 * Until a lease has covered a moment of the request, that state can be older than the request, so a
 * refusal that a later state could lift is an {@link UnconfirmedRefusalException}.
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

  /** Whether each state that is read from now on has every change from before the request. */
  private volatile boolean confirmed;

  /** Throws a 401 unless {@code secret} is that of the credential {@code name}. */
  CredentialAuthorizer(String name, String secret, ClusterView clusterView) {
    this.name = name;
    this.secret = secret;
    this.clusterView = clusterView;
    boolean current = isConfirmed();
    try {
      checker = authenticateClient(clusterView.getState());
    } catch (WulanException refusal) {
      throw current
          ? refusal
          : new UnconfirmedRefusalException(this::authenticateClient, clusterView);
    }
  }

  @Override
  public synchronized void authorizeRequest(Access access, String indexExpression) {
    runCheck(latest -> latest.checkAccess(access, indexExpression));
    passedChecks.add(new Check(access, indexExpression));
    if (access.compareTo(highestAccess) > 0) {
      highestAccess = access;
    }
  }

  @Override
  public synchronized void repeatChecks() {
    runCheck(_ -> {});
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
  public synchronized Job.CredentialId findCredentialId() {
    return new Job.CredentialId(name, checker.credential().secretHash());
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
    clusterView.awaitLease(
        timeoutNanos,
        callback.onResult(
            _ -> {
              confirmed = true;
              callback.onSuccess(Unit.INSTANCE);
            }));
  }

  /** Call it before reading the state, because a lease covers the states that are read after it. */
  private boolean isConfirmed() {
    if (!confirmed && isCurrent()) {
      confirmed = true;
    }
    return confirmed;
  }

  /** Moves {@link #checker} to the latest state, and then runs {@code check}. */
  private void runCheck(Consumer<GrantChecker> check) {
    boolean current = isConfirmed();
    ClusterState state = clusterView.getState();
    // A deleted secret never becomes valid again, so this 401 needs no lease.
    GrantChecker latest = state == checker.state() ? checker : authenticateClient(state);
    try {
      if (latest != checker) {
        repeatPassedChecks(latest);
        checker = latest;
      }
      check.accept(latest);
    } catch (WulanException refusal) {
      throw current
          ? refusal
          : new UnconfirmedRefusalException(
              leased -> check.accept(repeatPassedChecks(authenticateClient(leased))), clusterView);
    }
  }

  /** Returns {@code latest} if it passes every check that has passed before, or throws. */
  private synchronized GrantChecker repeatPassedChecks(GrantChecker latest) {
    passedChecks.forEach(passed -> latest.checkAccess(passed.access(), passed.indexExpression()));
    return latest;
  }

  private GrantChecker authenticateClient(ClusterState state) {
    Credential credential = state.credentials().get(name);
    if (credential == null || !Secrets.matchesHash(secret, credential.secretHash())) {
      throw CredentialGuard.createUnauthenticated(CredentialGuard.WRONG_SECRET);
    }
    return new GrantChecker(name, credential, state);
  }
}
