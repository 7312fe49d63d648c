# unlisted-24, manual-5: tokens outlast an override, pass their limit by a bump, or see too much

**Found by** the models that listed the journal's open remarks and read the manual against the code. After an override a revoked token worked again. The wallet's own bumps of a token's withdrawal counted toward no limit. Prometheus, a push service and a shop were all told to use the `read-only` token, which shows who has paid whom.

**Cause.** Tokens ended only on proof of a stale disk. The wallet did not know who had asked for a transaction. `/metrics` took no narrower token.

**Fix.** A term now says whether its leap took the operator's word, and the control group revokes every token when that count changes. Revoking at each leap would have ended them at a move to new hosts too. A transaction stores its askers, and each unasked bump is a charge of theirs. `/metrics` takes a token that opens nothing else, and the manual gives the other two a named token.

**Given up,** after [an attempt at each](unlisted-13-cures-that-were-worse.md). A `read-only` token that was given out still reads the forwards, since programs of 0.4.0 rely on that. A splice that a token has queued outlasts its revocation.
An operator who renews a token sends the same call as one who has been robbed, and 0.4.0 promises the first that its payouts go on. Named tokens share their keys for the same reason: a retry under the renewed token must not pay twice.

**Cost.** Named tokens must be made again after an override. A bump can take a token past its limit, which then refuses its next calls. Both need format 8.

**Test.** `TestAnOverrideEndsTheTokensFromBeforeItAndAMoveDoesNot`, `TestEveryLaterAppIsToldOfAnOverride`, `TestAnUnaskedBumpCountsTowardItsTokensLimit`, `TestMetricsAndPage`.

## A splice that was queued in format 8

A revocation now cancels a token's splices, which it finds by their outflows. 0.5.0 stored none for a token with no limit, and no owner in the key, so those were missed.
Listing every splice that has no owner would have named all of the admin's too. But the audit log says who asked, so a revocation looks there around the date of each such unfinished splice (`api/revoke.go`).
It reads up to four minutes of the log for each, and no record twice. A splice whose record has been pruned is still missed.
`TestARevocationCancelsASpliceThatWasQueuedInFormat8` queues one on the released program.

## The admin token on a stolen disk

**Given up.** We [encrypted the file](../encrypted-token.patch) under the seed's password, and ran it. A command without that password then failed, and one with it took 0.47 s where the program's start takes 0.11.
The manual promises that commands which only call the API need no password, and has operators keep it where only the service can read it. Their backups, reloads and scripts that read `token` would all stop.
A digest alone would not do. The built-in tokens and the named ones' secrets are derived from the admin token, so the node needs a key that can make them, and a new derivation would end every token that has been given out.
