# Fixes that are written but not finished

Each commit below was reverted at once, because it has not passed the full tests or an independent test. Its bugs are open, and have tests that are expected to fail.

| commit subject | bugs | approach |
|---|---|---|
| Score with the statistics of live documents only | Pages by score change without a write | Deleted documents are left out of the term statistics. It breaks keyword sorts, because `TermOrdValComparator` needs the unfiltered terms |
| Bound job cursors and returned sources, and judge retries after an import | `JobCursorKnownIssuesTest`, the sources of a bulk's updates, and outdated commit points | See its journal files |
| Survive a corrupt commit file, ID table or dictionary | A last copy is red although its records are intact | A second commit file, and parity blocks |
| Search copies of nodes that are marked offline, and retry rejected searches in turn | `SearchKnownIssuesTest` | The coordinator probes the node, and confirms the in-sync set with the master. One of its tests fails |
| Index long stored texts, and exempt only unchanged stored values | `DocumentKnownIssuesTest` | A linear charge for patterns, and an exact comparison with stored values. One of its tests fails |
