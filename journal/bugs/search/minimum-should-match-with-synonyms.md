# A synonym made `minimum_should_match` exclude the query's own text

With `kulkas, lemari es`, the text `lemari es bekas` is two clauses, so `minimum_should_match: 3` matched nothing. Looking for other ways in which
an equivalence changes the number of clauses found four more:

- A rule that replaces two words by one (`expand: false`) leaves no graph, only fewer positions.
- A stop word with a synonym is a clause that the text itself cannot match, so `100%` excluded it.
- One word with synonyms after a stop word became a boolean query, to which the minimum applies. Without the synonym it is one term.
- The `synonym` filter puts the further words of an alternative after the text's last word, where `operator: and` and phrases required them too.

| option | result |
|---|---|
| Limit the minimum of every full-text query to its clauses | Changes texts without synonyms, where OpenSearch matches nothing and clients can rely on that. |
| Weight each clause by its words | Lucene's boolean query counts clauses; it would need repeated clauses, which change scores. |
| **Limit it only if a clause comes from a text with such synonyms** | Chosen. `BooleanQuery` cannot be subclassed, and `query_string` regroups clauses, so the compilation keeps those clauses in an identity set. |

The first version of the fix for the `synonym` filter also extended the marker of a removed stop word, and lost the alternative `di ruang dingin`. An existing case found that.
The word is extended only if the index analyzer is another one, because otherwise documents have the further words too.
