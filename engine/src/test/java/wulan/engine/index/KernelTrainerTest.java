package wulan.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class KernelTrainerTest {
  /** A kernel that allocates although it is compiled would hold up every warm-up. */
  @Test
  void endsWithNoKernelThatAllocates() {
    assertThat(KernelTrainer.trainKernels(Duration.ofMinutes(3))).isZero();
  }
}
