package wulan.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Callback;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

final class BlockingJobTest {
  @Test
  void unreadableMappedFileFailsOnlyTheTask() {
    List<WulanException> failures = new ArrayList<>();
    BlockingExecutor.Task<Unit> task =
        () -> {
          throw new InternalError("a fault occurred in an unsafe memory access operation");
        };

    new BlockingJob<>(task, Callback.<Unit>createCallback(_ -> {}, failures::add)).runJob().run();

    assertThat(failures).singleElement().asString().contains("unsafe memory access");
  }
}
