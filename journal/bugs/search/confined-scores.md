# Scores through a filtered alias disclosed the excluded documents

A credential that may read only one seller's alias saw its scores fall when another seller added listings with the searched term. From two scores it could compute
that term's document frequency in the whole index.

| option | result |
|---|---|
| Refuse scored searches | A seller could not search its own listings. |
| Intersect with the filter wherever a statistic is read | Document frequencies, field lengths, global statistics, fuzzy expansion, `cross_fields` and `more_like_this` each read their own, and a new query would leak again. |
| Do it for every search through a filtered alias | Changes the scores of all other clients from OpenSearch's, and makes them pay for it. |
| **Search a snapshot in which the excluded documents are not live** | Chosen. Every statistic already counts only live documents. The request carries one flag, which the REST layer sets. |

The restricted snapshot keeps all leaves, so doc IDs are the same in every phase, and it has its own field statistics, so nothing of it reaches another client's search.
The flag is dropped until the cluster has format version 4. The refusals of fuzzy terms, `more_like_this` and `explain` stay: the first two are safe only from that
version on, and an explanation names doc IDs.

`AliasConfinementTest` compares 15 kinds of search with an index that has only the permitted documents. It also found that a term's total frequency, which counts deleted
documents, could exceed that of its field, which fails an assertion in Lucene.
