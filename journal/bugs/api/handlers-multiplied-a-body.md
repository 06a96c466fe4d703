# Handlers made much more of a request than its body (L6, L11, L13, R73)

**Found by** a test of the limits of a node, and R73 by reading.

| bug | how it showed | cause | fix |
|---|---|---|---|
| L6 | An `_msearch` that percolated 500 listings by ID ended its node. | Each source became a tree without a reservation. | `RestRequest.reserveHeap` counts each tree toward the body before the request pool parses it. |
| L13 | So did an `_mtermvectors` of 1,000 items with a shared `doc` of 2 MB. | Each item converted its own copy of `parameters`. | The copies count in the same way, which also covers `fields` and `per_field_analyzer`. |
| L11 | `_field_caps` with `include_unmapped` blocked gets for 45 s. | It built a tree of all fields and indices on the data loop. | It writes one field at a time on the request pool, within `http.max_response_size`. The longest concurrent get took 0.1 s. |
| R73 | Not reproduced on a node. | Without direct memory, the rendering of a failure recursed without a bound. | After three attempts, the response has only its status. |

**Cost.** The requests of L6 and L13 are a 413, or a 429 beside other bodies. A search with lookups takes one more hand-off between threads.

**Tests.** `SearchMemoryApiTest.countsWhatAHandlerCopiesOrReadsIntoTheBody` and `rendersManyFieldCapabilitiesOffTheEventLoops`; `HttpExchangeTest`.
