# A restore reported an index as restored that was still the closed one

**Found by** an independent test of snapshots, as a lead. A restore covered two closed indices, and the only node of one restored shard failed. The response counted
the other index as successful, although neither was replaced. It did not say that both are replaced when the node returns, and advised a second restore, which is refused.

**Cause.** The master installs the replacements of a restore together, but the response judged each shard by itself.

**Fix.** Every shard of a replacement that is not installed counts as failed. Its reason says that the restore continues, and names the index whose deletion aborts it.
Ending the restore instead would discard its work on each restart of a node, and waiting would give no response if the node is lost.

**Cost.** None.

**Test.** `RestoreResultTest.namesEveryClosedIndexWhoseReplacementWaitsForAFailedNode`.
