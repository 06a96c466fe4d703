package wulan.master.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.DeferredRequestException;
import wulan.master.MasterComponent;
import wulan.master.StateInvariants;
import wulan.runtime.Failure;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;

/**
 * Runs the {@link MasterComponent}s of one term. An unexpected exception fails only the request or
 * the pass in which it is thrown: otherwise the client's retry would stop every master in turn.
 */
final class ComponentChain {
  private static final Logger LOGGER = LoggerFactory.getLogger(ComponentChain.class);

  /** Components that keep answering each other's changes continue in the next batch. */
  private static final int MAX_PASS_COUNT = 32;

  private List<MasterComponent> components = List.of();
  private long failureCount;

  void setComponents(List<MasterComponent> newComponents) {
    components = newComponents;
  }

  long getFailureCount() {
    return failureCount;
  }

  /** Executes {@code request}, or throws its refusal. The caller uses {@link #runGuarded}. */
  void executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    components.forEach(component -> component.checkRequest(builder.getState(), request));
    for (MasterComponent component : components) {
      if (component.executeRequest(builder, sender, request)) {
        return;
      }
    }
    throw WulanException.createIllegalArgument(
        "the master has no handler for " + request.getClass().getSimpleName());
  }

  /**
   * Calls every component in order, and repeats until none adds a change. A broken invariant is
   * only reported: the components have seen each other's changes, and those can include a failover.
   */
  void reconcileAll(StateBuilder builder) {
    ClusterState before = builder.getState();
    List<StateChange> changes = builder.getChanges();
    int initialCount = changes.size();
    runPasses(builder);
    if (changes.size() > initialCount) {
      try {
        StateInvariants.checkIndexChanges(
            before, changes.subList(initialCount, changes.size()), builder.getState());
      } catch (RuntimeException exception) {
        recordFailure(StateInvariants.class, exception);
      }
    }
  }

  private void runPasses(StateBuilder builder) {
    int changeCount = -1;
    for (int pass = 0;
        pass < MAX_PASS_COUNT && changeCount != builder.getChanges().size();
        pass++) {
      changeCount = builder.getChanges().size();
      for (MasterComponent component : components) {
        try {
          component.reconcileState(builder);
        } catch (RuntimeException | StackOverflowError exception) {
          recordFailure(component.getClass(), exception);
        }
      }
    }
  }

  /** Runs the handler of {@code requestType}, and returns what it threw, or null. */
  @Nullable Failure runGuarded(Class<?> requestType, Runnable handler) {
    try {
      handler.run();
      return null;
    } catch (DeferredRequestException deferral) {
      throw deferral;
    } catch (WulanException refusal) {
      return refusal.getFailure();
    } catch (RuntimeException | StackOverflowError exception) {
      recordFailure(requestType, exception);
      return WulanException.convertException(exception).getFailure();
    }
  }

  void recordFailure(Class<?> source, Throwable exception) {
    // A failing reconcile repeats ten times a second.
    if (++failureCount <= 10 || failureCount % 100 == 0) {
      LOGGER.error(
          "{} failed on the master (failure {})", source.getSimpleName(), failureCount, exception);
    }
  }
}
