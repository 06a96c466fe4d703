# A job got a 404 if its index was replaced during its plan

**How it showed.** An alias moved to another index, and its former index was deleted while a delete by query was being planned. The request was a 404, although the alias existed throughout.

**Cause.** A plan resolved its names once, and was repeated only for a swap whose old index still existed.

**Fix.** A plan starts again if an index that it has resolved is gone, also if the master finds that. A name that no longer exists gets its 404 from the second plan.

**Test.** `JobScenarioTest.writeByQueryFollowsItsAliasIfItsIndexIsDeletedDuringItsPlanning`.
