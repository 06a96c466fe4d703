package wulan.rest.cat;

import java.util.List;
import wulan.rest.http.RestRequest;
import wulan.runtime.Callback;
import wulan.state.ClusterState;

/** The rows and columns of one {@code _cat} endpoint. */
interface CatTable<R> {
  /** Produces the rows on the data loop. */
  @FunctionalInterface
  interface RowLoader<R> {
    /** Other nodes are asked only with {@code includeRemote}. */
    void loadRows(ClusterState state, boolean includeRemote, Callback<List<R>> callback);
  }

  List<CatColumn<R>> listColumns(RestRequest request);

  RowLoader<R> prepareRows(RestRequest request);

  /** Returns whether the table is a 503 without a master, unless {@code local} is set. */
  default boolean isMasterRequired() {
    return false;
  }
}
