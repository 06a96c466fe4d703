# A document with an unreadable record on a sole copy could not be overwritten or deleted (UD8)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** Each write of the 77 documents in one unreadable sector was a 500, an `_mget` failed all 2,000 items, and no error named an ID.
- **Cause:** A write reads the version that it replaces from the header of the record. The fallback to the index, and the isolation of one item of an `_mget`, applied to corrupt records only.
- **Fix:** Both also apply after a failed read, and the error names the document. The index has the same version as the header, so the fallback need not wait to see whether the error is transient.
- **Cost:** An `_mget` that meets read errors makes up to two attempts for each failing item.
- **Test:** `UnreadableRecordTest.soleCopyReplacesAnUnreadableDocument`.
