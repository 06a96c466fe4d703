# An unreadable WAL segment that no copy needed stopped every start

An independent test of the core failed the reads of a node's oldest WAL segment, whose operations were all committed. Each start exited with only `Input/output error`.

The replay let any read error escape. Treating it as corruption instead would take a last copy out of the in-sync set for an error that can pass. So the replay now skips
the unreadable blocks, and the node starts only if an intact group follows them and each shard's log connects to its store's commit. Otherwise it still exits, and names the file and the shard.
That includes an idle shard that no later record or checkpoint mentions.

`UnreadableWalTest` shows it.
