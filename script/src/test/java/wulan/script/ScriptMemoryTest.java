package wulan.script;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.TaskMemory;
import wulan.script.compiler.ScriptContext;

/** The memory that a script holds beyond one run counts in the task that holds the script. */
class ScriptMemoryTest {
  @Test
  void countsThePatternsOfANewAndOfACachedScript() {
    String source = "'a' =~ /" + "[a]".repeat(1000) + "/";
    MemoryBudgets memory = new MemoryBudgets();
    for (int compilation = 0; compilation < 2; compilation++) {
      long usedBytes =
          memory.callBound(
              () ->
                  TaskMemory.runTask(
                      () -> {
                        CompiledScript.compileScript(source, ScriptContext.FILTER);
                        return memory.responses.getUsedBytes();
                      }));
      assertThat(usedBytes).isGreaterThan(2 * 256 * 1000);
    }
  }
}
