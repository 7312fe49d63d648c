# roll-1: a retry under a successor token paid twice

Found by the model that read the journal and the manual for bugs that the known issues lacked.

**How it showed.** A token withdrew 300,000 sat under a key. Its successor repeated the request with that key, and paid 300,000 sat again. 0.5.0 had paid once.

**Cause.** The fix of [unlisted-34](unlisted-34-tokens-shared-keys-and-outlasted-revocation.md) put the owner into the key's stored name, and nothing compared owners.

**Fix.** Before a named token binds a key to a request that spends, it claims that key and the request's digest on the shard of the admin's key (`op.ClaimKey`).
A second token's claim is a `conflict`, and so is the admin's binding, which that same shard takes. The admin's binding is its own claim, so the admin's calls cost one more read and no more writes.
An invoice needs no claim, since its hash is paid once under any key.

**What was rejected.** Answering the second token with the first one's result, as 0.5.0 did. Two services that happen to send one key and one request would then both hear of a success, with one payment made.

**Tests.** `TestOneKeyAndRequestSpendUnderOneTokenOnly` and `TestAnAddressIsNotPaidAgainUnderAnotherToken`.
`TestARevocationStopsASpliceThatIsStillOnItsWay` had the admin send a thief's very key and request, and now has it ask for another amount.

**Cost.** A named token's keysend, address, offer, withdrawal, opening, splice or settlement takes one more replicated write, and a row of about 40 bytes besides its key and name. That needs format 10.
Two tokens can no longer make equal requests under equal keys. A named token's call from 0.6.0 has no claim, so only its retry under that token is safe.
`TestOpenBugACallFromBeforeFinalizePaysAgainUnderAnotherToken` shows that, and is expected to fail.
