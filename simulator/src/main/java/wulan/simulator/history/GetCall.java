package wulan.simulator.history;

import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoredDocument;
import wulan.state.index.IndexMetadata;

/** A get that returned a document, or that found none. */
public final class GetCall extends ClientCall {
  private final String id;
  private final @Nullable StoredDocument document;

  public GetCall(
      IndexMetadata index,
      long startTick,
      long endTick,
      String id,
      @Nullable StoredDocument document) {
    super(index, startTick);
    this.id = id;
    this.document = document;
    setEndTick(endTick);
  }

  public String getId() {
    return id;
  }

  public @Nullable StoredDocument getDocument() {
    return document;
  }

  @Override
  public String toString() {
    return "get (%s/%s, ticks %d to %d, %s)"
        .formatted(getIndex().name(), id, getStartTick(), getEndTick(), document);
  }
}
