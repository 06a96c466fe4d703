package wulan.coordinator.search;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.admission.Permit;
import wulan.runtime.WulanException;
import wulan.runtime.network.Rpc;

/** The lifetime of one search, and the calls that it has sent. Search loop only. */
public final class SearchTask {
  private final Set<Rpc.CallHandle> calls = new LinkedHashSet<>();
  private final Set<Consumer<WulanException>> endListeners = new LinkedHashSet<>();
  private @Nullable WulanException cancellation;
  private volatile boolean ended;
  private final Permit permit;
  private final SearchTrace trace;

  /** Creates the task of a search whose delays do not affect admission. */
  public SearchTask() {
    this(Permit.createUntracked());
  }

  public SearchTask(Permit permit) {
    this(permit, new SearchTrace());
  }

  private SearchTask(Permit permit, SearchTrace trace) {
    this.permit = permit;
    this.trace = trace;
  }

  /** Returns the task of one attempt of this search, which can end earlier. */
  public SearchTask createAttemptTask() {
    return new SearchTask(permit, trace);
  }

  public SearchTrace getTrace() {
    return trace;
  }

  public Permit getPermit() {
    return permit;
  }

  /** Returns whether the search is cancelled or answered, so that it needs no further call. */
  public boolean isEnded() {
    return ended;
  }

  /** Returns the failure with which the search was cancelled, or null. */
  @Nullable WulanException findCancellation() {
    return cancellation;
  }

  /** Aborts {@code call} when the search ends, unless it has been answered by then. */
  public void addCall(Rpc.CallHandle call) {
    calls.add(call);
  }

  public void removeCall(Rpc.@Nullable CallHandle call) {
    calls.remove(call);
  }

  /**
   * Passes a failure to {@code listener} when the search is cancelled or answered; inline if it has
   * been. The search of a group can outlast the search that it belongs to.
   */
  public void addEndListener(Consumer<WulanException> listener) {
    if (ended) {
      notifyListener(listener);
    } else {
      endListeners.add(listener);
    }
  }

  public void removeEndListener(Consumer<WulanException> listener) {
    endListeners.remove(listener);
  }

  public void cancelSearch(WulanException failure) {
    if (!ended) {
      cancellation = failure;
      endSearch();
    }
  }

  public void endSearch() {
    if (!ended) {
      ended = true;
      List.copyOf(calls).forEach(Rpc.CallHandle::abortCall);
      List.copyOf(endListeners).forEach(this::notifyListener);
    }
  }

  private void notifyListener(Consumer<WulanException> listener) {
    listener.accept(cancellation != null ? cancellation : SearchFailures.createAbandonment());
  }
}
