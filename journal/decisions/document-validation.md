# Validating a document before it is acknowledged

## Problem

Lucene receives an operation only after it has been acknowledged, on each copy separately and possibly
during a WAL replay much later. So two things must hold that OpenSearch gets by indexing first: Lucene
never refuses an accepted document, and every copy indexes it identically.

## Decisions

**One walk for both jobs.** Validation and indexing run the same streaming parser; validation only
omits the Lucene fields. A separate validator was rejected without building it, because any
disagreement between the two would fail a copy. A Jazzer target feeds each accepted document to an
`IndexWriter`: 536,000 inputs in 60 s found no refusal.

**Parameters are versioned, not only fields.** The first plan stored the mapping version that added
each field. That is not enough: `coerce`, `ignore_malformed`, `ignore_above` and `copy_to` can change
later, and a copy that replays `"price": "1"` after `coerce` became false would fail. A field keeps one
revision for each change of such a parameter.

**Text is analyzed twice only when it has to be.** Lucene refuses immense terms and offsets that go
backwards. Tokenizers with a 255-character limit and filters that keep offsets can produce neither, so
their text is not analyzed during validation. Other chains are run and checked. Character filters at
first always counted as unsafe, which made the sample index (`html_strip` and `& => dan` on the title)
pay for analysis on every write. They are now run only if the text has a character at which one of them
can start a change.

**Updates and source filters splice bytes.** That keeps `1.50` and `1e2` as they were written.

CPU time for one of the 1,317 sample listings (708 bytes on average), one thread, the last four of six
rounds of a plain loop, on a machine that was saturated by other work:

| step | µs |
|---|---|
| validation, analyzing every text that has a character filter | 12.9 to 13.5, once 40.6 |
| validation, with the trigger characters | 6.2 to 7.8 |
| building the Lucene fields, without analysis | 6.7 to 10.8 |
| merging a price: Jackson tree, then serializing | 5.3 to 6.4 |
| merging a price: splicing | 1.5 to 2.2 |

The goal for validation was a few µs. It has not been profiled; the candidates are Jackson's duplicate
key detection and the decoding of every string. The latter is deliberate: skipping a string does not
apply the length limit that indexing would hit later.

## Wrong guesses, found by sending the same requests to OpenSearch 3.5

About 900 requests with irregular values, mappings and analyzers found these defects:

- `InetAddress.ofLiteral` accepts `127` and `1.2.3` as IPv4 addresses.
- Converting every scalar to text made `127` a valid geohash.
- A lenient `+HH:MM` offset parser consumed only `+07` of `+0700` (found by a unit test).
- Two optional separators let `08:30:0112` parse as a fraction.
- The root object always exists, so the rule against changing fixed parameters refused `_routing` at
  index creation.

Fuzzing date formats found a `ClassCastException` inside `DateTimeFormatter.ofPattern` for padded
numbers after 5,000 inputs; after the fix, 744,000 inputs found nothing. The bulk parser passed 1,077,000.
