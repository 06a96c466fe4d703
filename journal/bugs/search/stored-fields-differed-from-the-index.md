# `stored_fields` returned other values than the mapping indexes

Independent tests of the store, of search answers and of documents found that `stored_fields` returned 0 for a malformed number, split a point into two numbers, and
ignored `copy_to`, aliases, `null_value`, `normalizer`, `ignore_above` and `scaling_factor`.

It had a conversion of its own, in a module without the compiled mapping. It now uses `SourceFieldReader`, as the search option `fields` does. That reader now also
applies `null_value` to an empty number, and skips what `coerce: false` refuses. A get with `stored_fields` compiles the index's mapping on its coordinating node.

`StoredFieldsTest` shows it.
