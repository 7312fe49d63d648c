# unlisted-24, manual-5, unlisted-34: tokens shared keys, outlasted their revocation and read the forwards

These had been [given up](unlisted-13-cures-that-were-worse.md) because renewing a token meant revoking it. `RotateToken` removes that reason.

**Revoking.** Each splice of a named token stores an outflow in the control group, in the record that checks the token. Only limited tokens did before.
A revocation walks those outflows. It has each key refused, which stops a call that is still on its way, and cancels the splice if it has begun.
Listing the shards' splices by owner was the first plan. It misses that call, and every splice with a shared key.

**Keys.** A token's key is stored with the token's name before it. The hard part was a key from 0.5.0, which may come back under any token.

| Option | Why not |
| --- | --- |
| Old tokens keep the shared keys | A retry under a token that was made after the upgrade pays twice |
| Share a key if the request is the same | A retry with another feerate was a conflict, and would pay twice |
| Share any key that has a plain binding | The admin's new keys would be shared too |

So new bindings go to a new table, the old one is frozen, and a key in it stays shared. That costs a token's keyed call one more round trip, and the admin's one read.
A call that chose the shared name just before `finalize` could bind it just after, where its retry would not look. Such a call now begins nothing. None of the three options was built.

**Forwards.** `ListForwards` left the `read-only` set, and the status page's search asks for the same right.

**Tests.** `TestRevokingATokenCancelsItsSplicesAndRotatingItDoesNot`, `TestARevocationStopsASpliceThatIsStillOnItsWay`, `TestTokensShareNoKeys`, `TestReadingForwardsTakesARightOfItsOwn`, and
`TestAKeyFromTheLastReleaseIsOneCallWhicheverTokenRepeatsIt`, which runs 0.5.0's program.

**What is left.** An unnoticed restore revives a token, and disks are not encrypted. 0.5.0 stored no outflow for an unlimited token, so a revocation misses what it queued then.
A call in flight at the revocation could pass the refusal by guessing its attempt token, which follows the clock. A repeat of the revocation cancels that splice.
