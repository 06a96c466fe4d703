# An unreadable sector of a witness file stopped every start (UD2)

- **Found by:** an independent tester of the store fixes.
- **How it showed:** Any node exited with "Input/output error" if a sector of `witness/marks` or `witness/wal-marks` was unreadable, even a reserved one.
- **Cause:** These files have no mirror, and only a failed checksum counted as damage.
- **Fix:** An unreadable witness file counts as damaged, as a corrupt one does: the witness reports its marks as lost, and replaces the file. The error of an unreadable Raft log names its file.
- **Cost:** A transient read error at startup also loses the marks of that witness.
- **Test:** `UnreadableWitnessFileTest`.
