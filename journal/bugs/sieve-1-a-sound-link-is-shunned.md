# sieve-1: after a machine has frozen a few times, its sound links are shunned

**Found** by the model that tested the fix of pulses-2, which caused it. Rank 2. It was in no release.

**How it showed.** Two sound machines talked only through the third, for up to 8 minutes. When that one's links then became slow, none of 1,161 payments ended in 40 s.

**Cause.** The fix blamed a link for every connection that ended. I had guessed that a needless detour costs little.

**Fix.** It is undone. [pulses-2](pulses-2-a-link-that-stalls-is-trusted-again.md) now has a link prove itself in its greeting, and nothing is remembered against it.

**Test.** `TestAMessageGoesRoundALinkThatCarriesOnlyEchoes` has a link back in use after a cut. The shunning is gone, so it has no test of its own. The tester's script passes.
