# A shared index took its node past the flood stage

**Found by** an independent tester, on a node with a file system of 4,000 MB.

**Symptom.** A load ended with 94.85% of the disk used. The speculative shared index then took it to 95.11%, and the node refused the writes of all indices with 429 until shared indexes were disabled.

**Cause.** `SharedIndexes` compared the free bytes only with 64 MB plus a multiple of its files, which is far less than a watermark leaves on a large disk.
In 0.4.0, searches could start such a build. Since df5d8f4b, every load did.

**Fix.** The check before each import, flush and merge, and the check of each tick that drops an index, count only the bytes below the flood stage as free.
As for the flood stage itself, the stores' uncommitted bytes count as used. For a speculative index, the low watermark applies too, so that it keeps no copy away and moves none.
A refusal drops a speculative index, because the backoff of its imports would delay the build that the first searches start. Every drop now logs its reason.

**Cost.** A node whose disk is within four times the size of its shared files of the flood stage has no shared index, and searches more slowly. Within that distance of the low watermark, the first searches after a load wait for their build.
The high watermark was left to [a later fix](shared-index-crossed-the-high-watermark.md). An index that a restart has restored counts as searched.

**Tests.** `SpeculativeBuildTest.importsNothingPastAWatermark` and `isDroppedBeforeTheLowWatermark`, `SharedIndexTest.staysBelowTheFloodStageButNotTheLowWatermark`,
and `FullDiskTest.reservedBytesFollowTheWatermarksAndTheUncommittedBytes`.
