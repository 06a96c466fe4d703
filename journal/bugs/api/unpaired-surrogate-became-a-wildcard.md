# Half of an emoji became `?` on other nodes (F2)

**Found by** an independent test of 0.4.0. A delete by query for `sepeda\ud83d` deleted "Toko SepedaQ" and kept the real match.

**Cause.** `BinaryWriter` used `String.getBytes`, which writes `?` for an unpaired surrogate. The local node searched the parsed string, and the others a wildcard.

**Fix.** `LosslessUtf8` gives such a surrogate its own 3 bytes. Other strings have the same bytes as before, and 0.4.0 reads the new ones as U+FFFD,
which is what Lucene indexes. So no format version is needed. Replacing the surrogate while a request is parsed was rejected: a script can create one later.
JSON text that is parsed again (collations, dynamic templates) escapes it.

**Cost.** One scan of each encoded string. It was not measured.

**Test.** `RecordRoundTripTest`, over all encoded types. It also found that the codec of hits rounded numbers.
