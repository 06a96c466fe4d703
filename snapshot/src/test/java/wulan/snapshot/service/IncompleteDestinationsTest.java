package wulan.snapshot.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.snapshot.repository.RepositoryFormat.IndexContent;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.IncompleteDestinations.Completeness;
import wulan.state.backup.ShardOutcome;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.job.IndexSwap;
import wulan.state.job.IndexSwap.Phase;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

class IncompleteDestinationsTest {
  private static final long START_VERSION = 50;
  private static final long FIRST_TERM = 1_800_000_000_000L;

  /** The phases are those at the end of the snapshot, and began in {@code swapVersion}. */
  @ParameterizedTest
  @CsvSource({
    "FOLLOWED, FILLING, 40, 0, INCOMPLETE",
    "REPLACED, OPENING, 51, 0, INCOMPLETE",
    "REPLACED, OPENING, 50, 0, COMPLETE",
    "REPLACED, FILLED, 51, 0, INCOMPLETE",
    "REPLACED, FILLED, 50, 0, COMPLETE",
    "REPLACED, , 51, 0, UNKNOWN",
    "REPLACED, , 51, 2, UNKNOWN",
    "REPLACED, , 50, 2, COMPLETE",
    "REPLACED, , 51, -1, COMPLETE",
    "REPLACED, , 51, 5000, COMPLETE"
  })
  void recognizesADestinationWhoseSwapFollowsTheStart(
      Phase sourcePhase, Phase phase, long swapVersion, long termDistance, Completeness expected)
      throws IOException {
    IndexMetadata source = createIndex(1, new IndexSwap(7, sourcePhase, swapVersion, FIRST_TERM));
    IndexMetadata destination =
        createIndex(2, phase == null ? null : new IndexSwap(7, phase, swapVersion, FIRST_TERM));
    IncompleteDestinations destinations = createDestinations(source);
    List<ShardOutcome> shards = createShards(FIRST_TERM + termDistance);

    for (IndexMetadata index : List.of(destination, addAlias(destination))) {
      assertThat(destinations.assessIndex(new IndexContent(index, shards, false)))
          .isEqualTo(expected);
    }
    assertThat(destinations.assessIndex(new IndexContent(source, createShards(1), false)))
        .isEqualTo(Completeness.COMPLETE);
  }

  /** Jobs that start in one batch of the master have the same first term. */
  @Test
  void comparesNoTermsInASnapshotThatStatesTheOutcomes() throws IOException {
    IncompleteDestinations destinations =
        createDestinations(createIndex(1, new IndexSwap(7, Phase.REPLACED, 51, FIRST_TERM)));

    assertThat(
            destinations.assessIndex(
                new IndexContent(createIndex(2, null), createShards(FIRST_TERM), true)))
        .isEqualTo(Completeness.COMPLETE);
  }

  private static IncompleteDestinations createDestinations(IndexMetadata source) {
    List<SnapshotEntry.Index> indices =
        List.of(new SnapshotEntry.Index(source.uuid(), source.name(), 1, 0));
    return new IncompleteDestinations(
        new SnapshotEntry(
            1,
            1,
            "during",
            1,
            START_VERSION,
            0,
            null,
            false,
            Json.createObject(),
            indices,
            null,
            0),
        _ -> new IndexContent(source, List.of(), false));
  }

  private static IndexMetadata addAlias(IndexMetadata index) {
    return index.withAliases(
        new TreeMap<>(Map.of("next", new Alias("next", null, null, null, null, null))));
  }

  private static List<ShardOutcome> createShards(long lastTerm) {
    ShardOutcome.Size size = ShardOutcome.Size.ZERO;
    return List.of(new ShardOutcome("manifest", lastTerm, size, size, 0, 0, null));
  }

  private static IndexMetadata createIndex(long id, IndexSwap swap) {
    return new IndexMetadata(
            new IndexUuid(id),
            "listings-" + id,
            1,
            0,
            Settings.EMPTY,
            Mapping.EMPTY,
            new TreeMap<>())
        .withSwap(swap);
  }
}
