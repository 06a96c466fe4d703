# One invalid value failed every search of an `_msearch`

**Found by** a comparison with OpenSearch 3.5. Four cases were known. To find the others, each key of the recorded search bodies was deleted, renamed,
or given one of seven wrong values, and each body was sent to both servers as an `_msearch`.

| of 3,624 bodies that failed the whole request in 0.3.0, OpenSearch | count |
|---|---|
| fails the whole request too | 3,456 |
| fails one item | 80, with 23 different messages |
| accepts | 88 |

**Cause.** OpenSearch fails one item for whatever it detects on its shards. Where it detects an error is an accident of its code: a negative
`size` fails the request, and a negative `size` of a `composite` one item. Our parser detects all of them, and eight were marked as shard errors.

| option | verdict |
|---|---|
| Mark each further case | About 17 more special cases, and the next comparison would find others. |
| Fail only the item for every error | OpenSearch's REST tests require a failed request for `rest_total_hits_as_int`, and a program with a misspelled key should fail visibly. |
| **Fail the request only for invalid JSON, an unknown name or a validation error** | Chosen. Names come from the program, and values from its users, whose searches a client can batch. |

**Cost.** Most invalid values now fail one item where OpenSearch fails the request. The error for an unknown name has the further field `unknown_name`.

**Tests.** `MultiSearchLookupTest.failsOnlyTheSearchWithAnInvalidValue` and `failsTheWholeRequestForAnErrorOfTheCallingProgram`.
