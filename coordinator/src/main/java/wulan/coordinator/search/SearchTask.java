package wulan.coordinator.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Rpc;
import wulan.runtime.WulanException;

/** The lifetime of one search, and the calls that it has sent. Search loop only. */
final class SearchTask {
  private final List<Rpc.CallHandle> calls = new ArrayList<>();
  private final List<Consumer<WulanException>> cancelListeners = new ArrayList<>(1);
  private @Nullable WulanException cancellation;
  private boolean ended;

  /** Returns whether the search is cancelled or answered, so that it needs no further call. */
  boolean isEnded() {
    return ended;
  }

  /** Returns the failure with which the search was cancelled, or null. */
  @Nullable WulanException findCancellation() {
    return cancellation;
  }

  /** Aborts {@code call} when the search ends, unless it has been answered by then. */
  void addCall(Rpc.CallHandle call) {
    calls.add(call);
  }

  /** Passes the failure of a cancellation to {@code listener}; inline if there has been one. */
  void addCancelListener(Consumer<WulanException> listener) {
    if (cancellation != null) {
      listener.accept(cancellation);
    } else {
      cancelListeners.add(listener);
    }
  }

  void cancelSearch(WulanException failure) {
    if (!ended) {
      cancellation = failure;
      endSearch();
      cancelListeners.forEach(listener -> listener.accept(failure));
    }
  }

  void endSearch() {
    if (!ended) {
      ended = true;
      calls.forEach(Rpc.CallHandle::abortCall);
    }
  }
}
