# `_mget?realtime=false` read whole sources

**Found by** an independent test of the search API. With `_source=price`, a response of 50 KB exceeded `http.max_response_size`.

**Cause.** The search behind each read fetched the whole source, and the filter applied only when the response was written.

**Fix.** The search takes the filter of its read.

**Cost.** None.

**Test.** `RefreshedMultiGetTest`.
