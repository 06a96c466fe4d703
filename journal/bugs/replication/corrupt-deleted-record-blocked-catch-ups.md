# A corrupt deleted record blocked every catch-up

An independent test of the core flipped one bit in the header of a deleted record on a last copy. Every catch-up of the returning replica failed, although
all documents were intact.

The binary search for the first operation to send read the headers of deleted records too, and so did the scans of jobs. It now moves to the next live record,
which costs a pass over the segment's deletion bits at worst.

`CorruptLargeValueTest.catchUpsAndScansReadNoDeletedRecord` shows it.
