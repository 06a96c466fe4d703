# A test of corruption passed on a timeout

A review found that `CorruptStoreTest.deleteByQueryOverCorruptIndexBlocksDeletesOnlyMatches` sent its request with `timeout=1ms` and accepted any 5xx, so it passed
whether or not the request had read a corrupt block. The request now has the default timeout. It must report a retry, delete exactly the one match, and leave a rebuilt copy.
