# A slice with `dest.deletes: apply` removed the moved documents of other slices

## Problem

A random test ran two slices while clients changed routings. All jobs ended without a failure, and the copy lacked up to 7 of 90 documents that had
been live throughout. It happened only with `slice` and `apply` together, and only if the moves continued after one slice had ended.

The second pass reads every tombstone of a shard. So the later slice applied the delete of a former routing to a document of the earlier slice,
and did not copy the new routing, which its `slice` excludes.

## Options

| option | verdict |
|---|---|
| Apply no delete of an ID that is live in any source shard | It also covers jobs that divide an index by `query`. But each old tombstone would need a read of all shards, and a moved document that no longer matches would stay in the copy. |
| **Apply only the deletes of the slice's IDs** | Chosen. A slice is a hash of the ID, which a tombstone has. All slices together still apply every delete. |

The other IDs get the rules of `ignore`, so their tombstones and markers still refuse late events. The test is `ReindexDeletesTest.appliesOnlyTheDeletesOfItsSlice`.
