package wulan.engine.query;

import java.io.IOException;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;

/** The inverse of a score function of one field: its lowest useful value becomes a range filter. */
sealed interface ValueWindow permits DecayWindow, FactorWindow {
  String field();

  /**
   * Removes from {@code docs} documents for which the function succeeds with less than the positive
   * {@code minValue}. It can keep some of those.
   */
  void retainAtLeast(SegmentIndex index, DocSet docs, double minValue) throws IOException;
}
