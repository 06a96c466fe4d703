# A blob name could leave the repository (R47)

**Found by** a reading of the code, and then shown on real processes with an edited manifest.

**Cause.** A name from a record became a path unchecked.

**Fix.** Every read of a blob that a record names refuses `..` as corruption.

**Cost.** None.

**Test.** `BlobPathTest`.
