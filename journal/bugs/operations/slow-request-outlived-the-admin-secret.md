# A slow request outlived the admin secret

**Found by** an independent tester. A request sent its headers with the admin secret, and its body 45 s after the secret was replaced. It created a credential with `admin` on all indices.

**Cause.** The admin secret was checked once, at the headers. Only the other credentials were checked again when the action started.

**Fix.** The admin's authorizer remembers the hash that admitted it, and each repeated check compares that with the current one.

**Cost.** A request of `admin` compares two strings once or twice more. That was not measured.

**Test.** `CredentialTimingTest.refusesAnAdminSecretThatIsReplacedBeforeTheBodyArrives` fails without the fix. The tester's script gets a 401.
