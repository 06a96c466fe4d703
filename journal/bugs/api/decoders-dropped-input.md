# Three decoders dropped a part of a request (V109)

**Found by** a review of what the code assumes about the JDK and Netty.

**How it showed.** A `deflate` body with a preset dictionary was read as empty, so an update by query changed every document. A gzip body that ended inside its second header wrote half of a bulk.
`op_type=create` after 1,024 other parameters overwrote a document.

**Cause.** `InflaterInputStream` and `GZIPInputStream` report these cases as the end of the stream, and `QueryStringDecoder` drops parameters beyond a limit.

**Fix.** `BodyCoding` requires that the end of the content is the end of the body. Only the length of the request line limits the parameters.

**Cost.** Any byte after the compressed data is a 400.

**Tests.** `RequestDecodingTest.refusesAPresetDictionary`, `refusesBytesAfterTheCompressedData`, `decodesEveryMemberOfAGzipBody` and `keepsEveryParameter`.
