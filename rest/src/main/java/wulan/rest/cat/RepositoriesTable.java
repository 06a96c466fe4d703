package wulan.rest.cat;

import java.util.List;
import wulan.rest.http.RestRequest;
import wulan.state.backup.RepositoryDefinition;

/** {@code _cat/repositories}. */
record RepositoriesTable() implements CatTable<RepositoryDefinition> {
  @Override
  public List<CatColumn<RepositoryDefinition>> listColumns(RestRequest request) {
    return List.of(
        CatColumn.createColumn("id,repoId", "repository name", RepositoryDefinition::name),
        CatColumn.createColumn("type,t", "repository type", RepositoryDefinition::type)
            .alignRight());
  }

  @Override
  public RowLoader<RepositoryDefinition> prepareRows(RestRequest request) {
    return (state, _, callback) ->
        callback.onSuccess(List.copyOf(state.backups().repositories().values()));
  }
}
