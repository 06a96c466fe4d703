# The listings of one percolation shared their dynamic types

**Found by** the tester of the second fixes. After a listing with `wheel: 26`, one with `wheel: 27.5` matched a saved search for 27. After `size: 1`, all unmapped fields of a listing with `size: large` were ignored.

**Cause.** `PercolateQuery` merged the dynamic fields of all listings into one schema, in their order. Even a compatible field of another listing changed a result, because its analyzer kept a stop word required.

**Fix.** `PercolatedDocuments` groups the listings by the mapping that the write of each alone would leave, and a saved search is compiled for each group.
One that can read no dynamic field runs once, on the mapped fields of all listings, so its scores keep the statistics of the whole request.

**Cost**, not measured, and only with several groups: the mapped fields are analyzed twice, each candidate is compiled once more to list its fields, and one with a pattern or a script runs once for each group.

**Tests.** In `PercolatorTest`: `matchesEachListingOfARequestAsIfItWereAlone`, `searchesADynamicFieldWhoseTypeDiffersBetweenTwoListings`, `infersTheNumericTypeOfEachListingSeparately` and `scoresMappedFieldsWithTheStatisticsOfAllListings`.
