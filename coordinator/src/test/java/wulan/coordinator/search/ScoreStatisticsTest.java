package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ScoreStatistics.FieldTerm;
import wulan.engineapi.search.ScoreStatistics.TermCounts;

class ScoreStatisticsTest {
  /** Release 0.2.0 reports the blended counts under the term's key, and reads only that key. */
  @Test
  void givesABlendedTermEqualCountsOnBothReleasesOfARollingUpgrade() {
    FieldTerm term = new FieldTerm("title", "merah");
    ScoreStatistics previousRelease =
        new ScoreStatistics(Map.of(), Map.of(term, new TermCounts(20, 30)));
    ScoreStatistics currentRelease = new ScoreStatistics(Map.of(), new HashMap<>());
    currentRelease.recordBlendedTerm(term, new TermCounts(1, 2), "clause", new TermCounts(40, 50));

    ScoreStatistics sum = ScoreStatistics.sumStatistics(List.of(previousRelease, currentRelease));

    assertThat(sum.findCounts(term, "clause")).isEqualTo(new TermCounts(60, 80));
    assertThat(sum.terms()).containsEntry(term, new TermCounts(60, 80));
  }
}
