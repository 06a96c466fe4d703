package wulan.engine.store.file;

/** Creates sections for the tests of other packages. */
public final class TestSections {
  private TestSections() {}

  /** Loads {@code length} zeros into {@code cache}, to which the current task keeps a reference. */
  public static void loadNewSection(BlockCache cache, int length) {
    new Section("zeros", length, cache, (_, _) -> {}, false).loadRange(0, length);
  }
}
