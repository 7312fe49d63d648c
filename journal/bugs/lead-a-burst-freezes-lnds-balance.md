# A burst of payments from lnd leaves it a bond that only a close frees

**Found** as a lead, by the model that led the fixes, and tried with lnd: 200 payments of 10,000 sat at once.

**Cause.** A side keeps a [bond](../../docs/internals/exposure.md#bonds) for its dearest commitment until the next splice, and lnd cannot splice. Past about 50 HTLCs, each adds up to 1,930 sat.

**New channels** let lnd have 30 HTLCs, which raises no bond. In markets of 5 and 50 sat/vB, it had to keep the same 54,330 sat after the burst as before. Its allowance is fixed, so that cannot freeze either.

## Given up

On a channel that 5e3de31 opened, lnd had to keep 71,000 sat afterwards. It was promised 483 HTLCs, and refusing them stops the channel. Once that commitment is signed, the bond is all that keeps it from costing us more than its holder loses.
Nothing is lost: a cooperative close pays it out. `TestOpenBugABurstFreezesTheBalanceOfAPeerThatCannotSplice`.

**A second model tried to refute this**, by reading. The revoked commitment is valid for as long as the funding is unspent, so a bond that lapses with time or in a cheap market only tells a cheat when to publish.
Nor can we sign for a part of a burst: BOLT 2 puts every update that we have acknowledged into the peer's next commitment. The argument stood.
