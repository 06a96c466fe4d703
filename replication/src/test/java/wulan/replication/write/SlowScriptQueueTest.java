package wulan.replication.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.task.BlockingExecutor;

class SlowScriptQueueTest {
  @Test
  void runsTheScriptOfAnotherIndexBeforeTheQueueOfABusyOne() {
    List<Runnable> poolQueue = new ArrayList<>();
    SlowScriptQueue queue =
        new SlowScriptQueue(
            new BlockingExecutor() {
              @Override
              public <T> void submitTask(Task<T> task, Callback<T> callback) {
                poolQueue.add(() -> callback.onSuccess(runTask(task)));
              }
            });
    List<String> events = new ArrayList<>();
    for (String name : List.of("a1", "a2", "a3", "b1")) {
      queue.submitScript(
          new IndexUuid(name.charAt(0)), () -> events.add(name), () -> events.add("end " + name));
    }

    poolQueue.forEach(Runnable::run);

    assertThat(events)
        .containsExactly("a1", "end a1", "b1", "end b1", "a2", "end a2", "a3", "end a3");
  }

  private static <T> T runTask(BlockingExecutor.Task<T> task) {
    try {
      return task.runTask();
    } catch (Exception exception) {
      throw new AssertionError(exception);
    }
  }
}
