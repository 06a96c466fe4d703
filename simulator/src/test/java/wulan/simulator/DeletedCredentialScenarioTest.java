package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import wulan.api.document.DocumentWrite;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.WriteOptions;
import wulan.api.write.WriteItem;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.network.Rpc;
import wulan.simulator.cluster.NodeProcess;

class DeletedCredentialScenarioTest {
  @Test
  void waitingWriteOfADeletedCredentialCreatesNoIndex() {
    LeaseFixture fixture = new LeaseFixture(1, 3);
    fixture.startCluster(3);
    NodeProcess sender = fixture.otherNodes.getFirst().getProcess();
    WriteItem item = fixture.startWrite(sender.node()).getItem();
    DocumentWrite write =
        new DocumentWrite("logs", item.id(), null, item.action(), item.condition(), false);
    AtomicBoolean credentialDeleted = new AtomicBoolean();
    Cancellable filter =
        fixture.addFilter(
            (source, _, message) ->
                !(source.equals(sender.node().getAddress())
                    && message instanceof Rpc.Call call
                    && call.request() instanceof MasterCalls.Submit));
    sender.executeTask(
        () ->
            sender
                .services()
                .getDocumentCoordinator()
                .writeDocuments(
                    List.of(write),
                    WriteOptions.DEFAULT,
                    new RequestAuthorization() {
                      @Override
                      public String findCredentialName() {
                        return "feed";
                      }

                      @Override
                      public void repeatChecks() {
                        if (credentialDeleted.get()) {
                          throw new WulanException(401, "security_exception", "unknown credential");
                        }
                      }
                    },
                    Callback.createCallback(_ -> {}, _ -> {})));
    fixture.simulation.runFor(Nanos.ofSeconds(1));
    if (fixture.getState().getIndex("logs") != null) {
      throw new IllegalStateException("the filter must delay the creation of [logs]");
    }

    credentialDeleted.set(true);
    filter.cancelTask();
    fixture.simulation.runFor(Nanos.ofSeconds(60));

    assertThat(fixture.getState().getIndex("logs")).as("the index [logs]").isNull();
  }
}
