package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.coordinator.search.routing.Preference;
import wulan.lease.LeaseReply;
import wulan.runtime.Nanos;
import wulan.simulator.history.SearchCall;

class FrozenCopyScenarioTest {
  /** No offline mark ends the wait for the frozen copy, and the other needs 250 ms for a lease. */
  @Test
  void searchWithoutAMasterWaitsForTheLeaseOfTheOtherCopy() {
    LeaseFixture fixture = new LeaseFixture(1, 5);
    fixture.startCluster(5);
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.network.addDelayRule(
        (_, destination, message) ->
            destination.equals(fixture.replica.getAddress()) && message instanceof LeaseReply
                ? Nanos.ofMillis(250)
                : 0);
    fixture.simulation.runFor(Nanos.ofSeconds(2));
    fixture.primary.getMachine().setPaused(true);

    fixture.checked.documents.searchIndex(
        fixture.otherNodes.getFirst().getProcess(),
        fixture.index,
        Preference.parsePreference("_local"),
        Nanos.ofSeconds(20),
        true);
    fixture.simulation.runFor(Nanos.ofSeconds(3));

    List<SearchCall> searches = fixture.checked.history.listCalls(SearchCall.class);
    assertThat(searches).hasSize(1);
    assertThat(searches.getFirst().getResponse().failures()).isEmpty();
  }
}
