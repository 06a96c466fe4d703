# Small gaps in roles and in escaping

**Found by** an independent test of security.

| how it showed | cause | fix |
|---|---|---|
| The cluster state of one index listed all legacy templates | The route checked only that index | Templates need `read` on `*` |
| `admin` on an index removed any alias from it | Only additions checked the alias's name | Removals check it too |
| A live reindex blocked an index on which the client had no role | Only the alias's name was checked | `Access.ADMIN_OF_INDICES` also checks the alias's index |
| `write` cancelled a live reindex | Seeing and changing a task had one rule | Changing a live reindex needs `admin` |
| The 403 for another client's task named its indices | The refusal was passed on | It names only the task |
| `wulan admin jobs` printed a client's escape sequences | No replacement | Control characters become spaces |
| C1 controls reached the log, and a stack trace could start a line | `\p{Cntrl}` is ASCII, and covered only the message | `\p{Cc}` and the Unicode line separators are replaced, and a stack trace is indented |

**Cost.** None.

**Tests.** `SecurityTest.requiresARoleOnEverythingThatARequestChangesOrShows`, `DurableJobTest.printsNoControlCharacterOfAJobsDescription` and `LogEscapingTest`.
