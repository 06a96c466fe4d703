# Modules and packages by job

## Problem

`replication` was one package of 85 files, `engine` imported `replication` and `coordinator` in 71 files, and the query parser was
in `rest`, which the engine cannot import.

## Decision

327 files moved in one commit. A tool attributed the old sources with `javac`, and made a declaration public only if a reference to
it now crosses a package: 773 declarations.

| choice | reason |
|---|---|
| A fifth module, `node`, for `NodeServices` | It constructs `jobs`, which needs `coordinator`, so it could not stay there. |
| The package `wulan.engineapi`, not `wulan.engine.api` | The architecture test and the format listing identify a module by the second part of its package. |
| `ContextId` stays in `coordinator` | Moving it to `api` failed, because it describes a search's targets. `SearchBodyParser` now returns the ID as text. |
| `JobRecordIds` in `engine-api` | The engine needed one predicate of `CursorTable`, which would have drawn the WAL's records with it. |

## Check

The traces of seeds 1 to 4 with all messages equal those of 0.3.0 line by line, apart from package names, and so do their hashes.
The format listings changed only in the module names of types.

## What is left

The classes of `replication` still share `ReplicationContext`, and many of their members are public only because of it.
