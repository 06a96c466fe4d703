# `exists` of the JavaScript client threw for a large document

**Found by** the test of clients on 0.4.0 (K104).

**How it showed.** "unexpected end of file" for a document or a mapping of over 32 KiB.

**Cause.** The response to a `HEAD` was compressed, and kept `Content-Encoding` without its body.

**Fix.** It is not compressed.

**Cost.** None expected; not measured.

**Tests.** `HttpProtocolTest.namesNoEncodingInTheResponseToAHeadRequest`.
