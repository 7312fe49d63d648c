# splices-9: `BumpSplice` ignores `fee_limit_sat` at the end that has no request

**Found by** the model that tested splices: a limit of 2,000 sat, and 10,500 paid.

**Cause.** The limit was kept on the request, and without one it was dropped.

**Fix.** The bump keeps it. With none given, it has the default limit of a request that moves as much as the open splice.

**Tests.** `TestABumpWithoutARequestKeepsToItsLimit`, `TestABumpWithoutARequestHasADefaultLimit`. **Cost.** A dear bump of the peer's small splice needs a limit to be named.
