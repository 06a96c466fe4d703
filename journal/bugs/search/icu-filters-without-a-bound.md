# ICU components exhausted the heap, or blocked a shard (F8, F10, L10)

**Found by** two testers of 0.4.0. A keyword of 5 million U+FDFA under `icu_folding` ended the nodes of both copies. Twelve chained `Any-Hex` transforms never finished one letter.
600,000 combining marks blocked a shard's writes for minutes.

**Cause.** Each of these was one library call that nothing counted. ICU sorts a run of marks by insertion.

**Fix.** `IcuNormalization` normalizes in pieces and reports growth after each. `IcuTransformFilter` charges each read and replacement. See `journal/decisions/bounded-by-default.md`.

**Cost.** A run of over 512 combining marks gets another term than in 0.4.0. `icu_analyzer` takes about 54 µs instead of 36 µs for 100 words. **Test.** `FilterLimitsTest`, which also compares the tokens with Lucene's.
