# A bound was not converted as the stored value is

Four reports had one cause: a query converted its bound by another rule than indexing converts a value.

| input | fault | fix |
|---|---|---|
| `gte: 4.7` on a `half_float` | The value is stored as 4.699, and the bound was rounded to 32 bits, as OpenSearch does. 16 of the 21 ratings from 3.0 to 5.0 missed their own range. | Queries and the `range` aggregation round with the field's own rule. A bound beyond the type becomes an infinity. |
| `lte: "Infinity"` | The bound was parsed as a document's value, which must be finite. A lenient query then matched nothing, without an error. | An infinite bound is open, or makes the range empty, on every numeric type and on `_seq_no`. |
| a point on the south or west edge of a box | Points are rounded down, and Lucene rounds the lower edges up. | All four edges are rounded down, in one place, and Lucene's query receives the decoded edges. |
| a `plane` distance across the antimeridian | The difference of longitudes was not reduced to 180 degrees. | `Math.IEEEremainder`. |

OpenSearch refuses an infinite bound on `float` and integers. Copying that would have kept the silent empty result of a lenient query, so all types accept it.

Rounding an edge down admits points up to 9 mm outside of it, as the north and east edges already did. A map that fits itself to one result sends a box
without an area, which was a 400, and is now accepted. A box across the antimeridian is now two ordinary boxes, so the executor evaluates it instead of Lucene.

Two cases of `aggregations.json` had recorded the `half_float` fault as the expected result, because OpenSearch's query has it too.

`search_after` had the same fault: a client that took 4.7 from a source, instead of the hit's sort value, got the `half_float` or `scaled_float` of 4.7 again. The value is now rounded too.
That alone would skip hits where one index maps the field as `float` and another as `half_float`, so each precision now counts as a type of its own, which makes the position exact.
