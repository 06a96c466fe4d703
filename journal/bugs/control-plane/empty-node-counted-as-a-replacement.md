# An empty node counted as a lost node's replacement

**Found by** an independent tester, on real processes. The 20 copies of a killed node were rebuilt on one node and at once moved to another, and the node got none when it returned.

**Cause.** A node that the master had never seen with half of the mean copy count was taken for a replacement that had joined early. The compact layout leaves many nodes that empty.

**Fix.** Such a node only replaces one whose copies mostly belonged to grids, and only the copies of grids count toward that half.

**Cost.** A replacement that joins before a node with compact groups leaves is an ordinary target of the rebuild, so it need not get exactly that node's copies.

**Test.** `CompactLayoutTest.emptyNodeDoesNotReplaceALostOne` and `nodeWithoutCompactGroupsDoesNotReplaceALostNodeOfAGrid`.
The tester's script now builds 20 copies, and all return.
