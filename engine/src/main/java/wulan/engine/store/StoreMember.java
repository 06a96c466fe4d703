package wulan.engine.store;

import java.io.IOException;
import java.util.function.Supplier;
import org.apache.lucene.util.IOConsumer;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.shared.MemberStore;

/** A store as its shared index sees it. */
record StoreMember(
    StoreState state, Supplier<OrderGoal> orderSupplier, ShardMaintenance maintenance)
    implements MemberStore {
  @Override
  public void readState(IOConsumer<ShardState> reader) throws IOException {
    state.readState(reader);
  }

  @Override
  public int getMaxDoc() {
    return state.getMaxDoc();
  }

  @Override
  public long getSeqNo() {
    return state.getAppliedSeqNo();
  }

  @Override
  public OrderGoal createOrderGoal() {
    return orderSupplier.get();
  }

  @Override
  public boolean recordOwnSearch() {
    return maintenance.recordOwnSearch(state.getMaxDoc());
  }

  @Override
  public void evictUnsearchedIndex() {
    if (!maintenance.isIndexSearched() && !state.getFeed().isAwaitingImport()) {
      state.peekSegments().listDiskSegments().forEach(DiskSegment::evictIndex);
    }
  }
}
