# A retried update returned another client's document (R19)

**Found by** a review, and then a test with a reset connection.

**How it showed.** A no-op update to `stock` 11 returned `stock` 500 in `get`.

**Cause.** If the primary no longer had the update's source, the coordinator returned whatever a get found.

**Fix.** It returns that document only if it is the update's own version. Otherwise `get` has an `error`, and the update keeps its result.

**Cost.** A client that needs the source then reads the document itself.

**Test.** `WriteAuthorizationTest.updateWhoseSourceIsGoneReturnsNoLaterState` and `RetryScenarioTest.retriedUpdateReturnsNoLaterDocumentIfTheWalHasReleasedItsOwn`.
