package wulan.master.service;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import wulan.master.DeferredRequestException;

/**
 * The results of {@link wulan.master.MasterContext#computeInBackground} for one request. A later
 * execution computes only those whose inputs have changed. The state loop and the request's
 * preparation use it in turn.
 */
final class BackgroundResults {
  /** Inputs that still change after this many preparations are computed on the state loop. */
  private static final int MAX_PREPARATION_COUNT = 3;

  private final IdentityHashMap<Object, Object> resultsByInput = new IdentityHashMap<>();
  private int preparationCount;

  @SuppressWarnings("unchecked") // Each execution of a request passes an equivalent function.
  <K, V> List<V> computeResults(List<K> inputs, Function<K, V> function) {
    Supplier<List<V>> computation =
        () ->
            inputs.stream()
                .map(
                    input ->
                        (V)
                            resultsByInput.computeIfAbsent(
                                input,
                                _ ->
                                    DeferredRequestException.runWithPreparations(
                                        () -> function.apply(input))))
                .toList();
    if (preparationCount < MAX_PREPARATION_COUNT
        && !inputs.stream().allMatch(resultsByInput::containsKey)) {
      preparationCount++;
      throw new DeferredRequestException(computation);
    }
    return computation.get();
  }
}
