# `must_exist` was satisfied by any one index

**Found by** a code review. A `remove` action on several indices succeeded if one of them had the alias. OpenSearch's `TransportIndicesAliasesAction` checks each index, and answers 404.

**Cause.** `AliasUpdate` combined the matches of all indices before it checked them.

**Fix.** It checks each index.

**Cost.** A removal with a wildcard for the index must omit `must_exist` unless every match has the alias.

**Test.** `DestructiveRequestTest.mustExistAppliesToEachIndexOfARemoval`.
