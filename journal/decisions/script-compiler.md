# Scripts are compiled to bytecode, by a parser without a generator

## Problem

Four of seven shop applications that were tried send Painless scripts: price filters and sorts with functions and loops, `script_score`, and updates.
A scoring script may cost at most 1.5 times the equal `function_score`, and no script may reach a class, hang a thread or exhaust the heap.

## Parser

| option | result |
|---|---|
| ANTLR with a grammar of our own | Not built. `bin/test` compiles with plain `javac`, so generated sources would need a second build path or be committed. The grammar also needs predicates for casts, declarations and regex literals, and a depth limit of its own. |
| A Java parser, such as Janino's | Not built. It has no list and map literals, single-quoted strings or regex literals. |
| Recursive descent with precedence climbing | Chosen: about 600 lines, linear time, and errors that name the unsupported construct. |

## Execution

An interpreter of the tree was not built: each node would cost a virtual call and usually a box.
The JDK's class-file API generates one hidden class for each source, so the JIT compiler has a profile for each script.

The language is treated as dynamically typed, and static types are only an optimization: a conversion that they do not prove is a call that checks it.
So there is no separate type checker, and the compiler can assume the types of the mapping and of the params: `doc['price'].value * params.rate` has no box.
The cache keeps up to 8 variants of a source. A property test compares the instructions for primitive types with the library's operators on boxes.

The library is a closed table of static methods, and not a list of permitted JDK methods, because each method has to count its work.
`equals`, `hashCode` and `toString` of the JDK's collections take 2^60 steps on `a = [a, a]` repeated 60 times, and `toUpperCase` is quadratic on a text of `ß`.
Memory is counted when it is allocated and never released, which needs no reachability analysis; the cost is that `s += x` in a long loop fails where a `StringBuilder` works.

## Speed

Through HTTP on 1 million listings, a scoring script takes 0.91 and 1.04 times as long as the equal `field_value_factor`, on matches of two words and on all listings.
[The timings](../measurements/feature-timings-before-0.4.0.md#scripts-suggesters-and-term-vectors) compare each use with OpenSearch.

| change | CPU time for 1 million documents, on an overloaded machine |
|---|---|
| Columns are read in batches, in filters, scores and aggregations | A scoring script went from 1.08 times the unchanged `field_value_factor` to 0.8 in one process and 1.0 in another. A simple filter stayed at about 36 ms. |
| The names in small params objects are compared by identity | A filter with a function and a loop went from about 190 ms to 135 in one process and 150 in another. |

Sorts still read one document at a time. Scoring all listings is limited by the calls of `function_score` for each document, which is only 1.1 times as fast as in OpenSearch.

## Writes

An update, an update by query and a reindex all run the script in the written shard's primary, on the write pool, where retries are already recognized.
Running a reindex's script in the job's worker would allow `ctx._id` and `ctx._index` to change, but a job's cursors order documents by the ID and shard of the source.
A retry finds the kind of its result in the request table, which needed one more bit, because an update can now be a delete.

## Wrong guesses

- `c ? 1 : 2.0` is not always a double: where the value is stored in a `def`, each branch keeps its type.
- `def x = 3; x *= 1.5` gives 4 in OpenSearch, so `ctx._source.price *= 1.1` keeps an integer an integer. The subset does the same.
- Steps do not bound time. A `HashMap` that was large is scanned whole by `clear` and by iteration, and colliding keys of different classes are searched linearly:
  one update ran for 27 s on under 1% of its steps. A long run's CPU time now counts as steps, at 40 ns each, which covers every such method.
- The first version passed a `StackOverflowError` of the compiler to the write pool, which stopped the node. A retry would have stopped the next primary, so a defect in a script now fails only its item.
