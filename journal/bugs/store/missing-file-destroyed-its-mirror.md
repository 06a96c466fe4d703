# A missing `node` file destroyed its intact mirror (UD7)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** Without `node`, as after an fsck, the node took a new ID and overwrote `node.mirror`. Its sole copies stayed red.
- **Cause:** The mirror was read only after a failed read, and a missing file is not one.
- **Fix:** `MirroredRecordFile` also reads the mirror of a missing file.
- **Cost:** One more directory listing at the first start.
- **Test:** `RecordFileTest.readsTheMirrorOfAMissingFile`.
