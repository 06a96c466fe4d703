package wulan.rest.cat;

import java.util.List;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestRequest;
import wulan.runtime.WulanException;
import wulan.state.node.NodeInfo;

/** {@code _cat/cluster_manager}. */
record MasterTable(AdminContext context) implements CatTable<NodeInfo> {
  @Override
  public List<CatColumn<NodeInfo>> listColumns(RestRequest request) {
    return List.of(
        CatColumn.createColumn("id", "node ID", NodeInfo::getId),
        CatColumn.createColumn("host,h", "transport host", node -> node.getAddress().host()),
        CatColumn.createColumn("ip", "transport host", node -> node.getAddress().host()),
        CatColumn.createColumn("node,n", "node name", NodeInfo::name));
  }

  @Override
  public RowLoader<NodeInfo> prepareRows(RestRequest request) {
    return (state, _, callback) -> {
      if (context.hasMaster()) {
        callback.onSuccess(
            state.nodes().values().stream()
                .filter(node -> node.getId().equals(state.masterId()))
                .toList());
      } else {
        callback.onFailure(
            new WulanException(
                503,
                "cluster_manager_not_discovered_exception",
                "this node has no contact with an elected master"));
      }
    };
  }
}
