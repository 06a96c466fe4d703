# A scroll returned hits after a read block was acknowledged (TC4)

**Found by** an independent test of the core.

**How it showed.** After a short pause of the node that had opened the context, a page through another node was a 200.

**Cause.** That node checked the blocks on its own state, without a lease.

**Fix.** It waits for the state lease before each page.

**Cost.** A page is a 503 while that node has had no lease for 5 s.

**Test.** `ScrollRetryTest.refusesAPageWhileTheNodeOfTheScrollHasNoStateLease`.
