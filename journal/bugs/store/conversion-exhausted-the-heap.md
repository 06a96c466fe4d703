# The conversion of 0.1.0 segments exhausted the heap

An independent test of upgrades loaded 300,000 listings with 8 distinct image URLs each into release 0.1.0 on a heap of 384 MB. After the
upgrade, which cannot be rolled back, the node ended with an `OutOfMemoryError` seconds after every start.

`DecodedLuceneIndex` copied all terms and values of a column to the heap, for the conversion and for searches. A merge holds its column, so
the soft references freed nothing.

`LuceneColumns` now keeps four bytes for each document. It decodes values in softly referenced pages, and reads terms from the segment. The
merge itself still needs 64 bytes for each document and 16 for each term of the largest field, so a segment for which that exceeds a quarter of
the heap is not converted, and keeps serving. The addresses of an `ip` field without doc values stay on the heap, at 20 bytes each.

The cost is slower facets and sorts on keywords and multi-valued numbers until a segment is converted. That was not measured.

`DecodedLuceneIndexTest.opensColumnsOfManyValuesWithoutCopyingThemToTheHeap` and
`MigrationTest.keepsServingASegmentWhoseConversionCouldExhaustTheHeap` show it.
