# Requests that passed their guards

**Found by** independent tests of the index API and of jobs, and a code review.

**How it showed, and why.**

| request | result | cause |
|---|---|---|
| `remove_index` with a wildcard | Deleted indices despite `action.destructive_requires_name`, and closed ones too | The handler never called the check, and the action used the options of a settings change |
| `PUT /fee*/_mapping?write_index_only=true` | Changed every index of the alias | Only a full name was replaced by its write index |
| `DELETE /a*?expand_wildcards=` | Deleted the matches | An empty list meant the default |
| `_delete_by_query?routing=` | Deleted from all shards | An empty list meant no routing |
| `"query": null` in an update by query or a reindex | Selected every document | A null counted as absent |
| `GET /,/_search`, `?index=,` | Selected every index | Only the paths of changes were checked for a list of commas |

**Fix.** `remove_index` passes the same check as a deletion, and alias actions skip closed indices. The other requests are a 400, except
that an empty `expand_wildcards` expands nothing, as in OpenSearch.

**Cost.** None.

**Tests.** `DestructiveRequestTest.guardsRemoveIndexAsADeletion` and `leavesTheLiveIndexUnchanged`.
