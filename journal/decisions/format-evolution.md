# Formats that can change

## Problem

In 0.1.0 the codec derived everything from names and positions: a subtype's tag was the hash of its simple name, a
message's ID the hash of its qualified name, and an enum its ordinal. A review made five ordinary edits. Adding one
`FieldType` constant turned a stored `nested` field into an `object` with green health; a new component in
`StateSnapshot` and a renamed `WalRecord.Reset` stopped nodes; and the only fixture test passed all three, because it
never decoded 19 of the 60 stored records.

## Encoding

| option | verdict |
|---|---|
| Tagged fields, as in Protocol Buffers | Unknown fields could be skipped, but every message pays a tag for each component, and an old node would silently ignore a parameter that it does not know. |
| A hand-written reader with version branches | 301 wire records would each need code. |
| **Keep the derived codec, with explicit IDs and `@Since` components** | Chosen. The bytes of version 1 are unchanged. A versioned component costs one integer comparison, composed into the record's method handle. |

Writing a non-default value in a version that lacks it throws. So a forgotten feature gate is a 400, and never a silently
dropped value.

The roots of the listing are found in the class files, from the class literals that reach a codec. An annotation on each
root was the first plan, but a forgotten annotation would have left a format unguarded, which is the fault to be removed.

## The state hash

A master decoded an entry, encoded it again and hashed that. After any migration, a master that replayed an entry and one
that had it in a snapshot would disagree. The delta is now three numbers and the entry's own bytes, which for version 1
happens to equal the old encoding, so 0.1.0's hashes continue. Version 1 entries and snapshots had no version at all; they
start with a count or a term, which is never negative, so later versions start with their negated number.

A mapping change was the client's patch, validated again by every node. It is now the resulting definitions. We considered
freezing a copy of 0.1.0's merger for its logs, about 580 lines, and kept one merger with the fixtures as its guard.

## When a node may write the new version

A model of the upgrade showed that raising the directory's marker when the node applies the finalization is too late: a
replica can receive new bytes first, and then be rolled back. Checking each place that stores bytes would miss the opaque
ones, such as file chunks. Instead every message names its version, and the receiver raises its marker before it
dispatches the message. The version then spreads like a term. The first design spread it across clusters too, so that one
node with a wrong list of masters could have finalized a foreign cluster; a message therefore names the cluster that
finalized its version.

## Testing an upgrade without a next release

A patched source tree would have needed a second build in every test run, and would change only the records that the
patch names. `NextFormatBuild` rewrites the class files instead, with the JDK's class-file API, so that every record has one
more component in the next version. Any place that reads bytes in another version than they were written in then fails.

## Cost

We compared 0d7e006 with b285b63, which also has the new store, executor and commit rule, so this is not the cost of the
formats alone. Four data nodes shared 6 cores and took 4,000 operations/s for 25 s after a 60 s warm-up, alternately, three times
each. The cells are CPU seconds per 1,000 operations. The host was short of CPU during the first pair.

| profile | 0d7e006 | b285b63 |
|---|---|---|
| `market` | 1.23, 0.79, 0.71 | 1.37, 0.79, 0.77 |
| `unique` | 1.25, 0.77, 0.67 | 1.33, 0.72, 0.70 |
| `full-shards` | 1.26, 0.91, 0.69 | 1.08, 0.80, 0.76 |
| `wide` | 1.17, 0.80, 0.71 | 1.27, 0.80, 0.78 |

Each median lies within the other build's range. In the quietest pair the new build used 4 to 10% more. No run had a wrong answer.

The same comparison with 8b614e5, with a 55 s warm-up and 20 s of load, ran on a noisier host. It shows no difference that three runs can resolve.

| profile | 0d7e006 | 8b614e5 |
|---|---|---|
| `market` | 1.18, 0.84, 1.19 | 0.79, 1.31, 0.98 |
| `unique` | 1.30, 0.80, 1.20 | 0.80, 1.39, 1.09 |
| `full-shards` | 1.09, 0.97, 1.12 | 0.86, 1.17, 0.89 |
| `wide` | 0.98, 0.81, 0.86 | 0.90, 1.29, 0.96 |
