package wulan.runtime;

/** A scheduled task. Cancelling a task that has run, or cancelling twice, has no effect. */
@FunctionalInterface
public interface Cancellable {
  void cancelTask();
}
