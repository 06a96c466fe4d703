# Corruption of an open store

[Block checksums](block-checksums.md) have since replaced the verification of Lucene's files and of the ID table.

## Problem

A primary with a corrupt file failed every file copy at the target's checksum and was never failed
itself. A search that met a corrupt record failed only its own answer, a merge closed the store without
telling replication, and Lucene's files were not verified when a store opened.

## Options

| option | verdict |
|---|---|
| fail the copy on any corruption | Right while another copy is active. But a primary that sends files is usually the last copy: failing it turns one bad document into a red shard, and reopening it finds the same bytes. |
| the source computes checksums while it sends | A copy resumes in the middle of a file, and every healthy copy would pay. Instead the target names the file that it refused, and the source then reads it. |
| verify each Lucene block on first use | Needs an input wrapper on the search path, and misses a page that is evicted and read again. |
| reindex corrupt Lucene files from the records | Chosen. Sources have their own checksums and the mapping version, so the result is exact. |
| drop a corrupt live record from the last copy | Rejected: it would silently delete an acknowledged write. |

## What failed

- Verifying in the background after a search threw. Lucene reported a corrupt term dictionary as
  `IllegalArgumentException: invalid array size`, so the client got a 400 and no retry. The failing
  search now verifies first.
- Verifying all segments before rewriting a corrupt commit file. With both corrupt, the store closed
  while the only intact manifest was on its heap, and the shard stayed red.
- Trusting the ID table between verifications. A model that checked the guarantees zeroed one 4 KiB
  block of an open segment, and 344 of 20,000 gets answered "not found". Each table read now verifies its
  128-byte block against a checksum on the heap (about 1 byte a document).
