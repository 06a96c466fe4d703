# One handler for each family of field types

`FieldType` was a bare enum, and a new type had to be added to switches in parsing, indexing, three kinds of query, sorting, index sorts, `fields`,
`docvalue_fields`, aggregations and the mapping. Two of those had disagreed about `half_float`.

| option | result |
|---|---|
| Methods on `FieldType` | The enum is in `state`, which has no Lucene. |
| One handler object for each mapped field | Sorting by `unmapped_type` and compiling an index sort have a type but no field. |
| **Stateless handlers that take the field as an argument** | Chosen. The base class refuses each operation with a 400, so a type overrides what it supports. |

`FieldType.Family` states what the index holds of a type, and the predicates of `state` and the coordinator derive from that instead of listing families.
What belongs to one type stays with its feature: geo queries, decay functions and phrases still test for their type. The analysis of texts and keywords stays
in `ValueParser`, because it shares that class's limits and format rules.

Aggregations convert each value with `SchemaField.toDouble`. That reads the handler's `NumberEncoding` from a final field, so the loop has no virtual call.

The goal was no net growth. The change adds about 200 lines without imports, which are the signatures that each handler repeats.
