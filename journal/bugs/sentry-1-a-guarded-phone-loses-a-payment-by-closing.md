# sentry-1: a guarded phone loses a payment by closing the channel for it

Found by the model that tested the tower, on the real programs. The phone published its own commitment for a payment of 300,000 sat, ended its run as `guarded`, and was off for a day. The hub took the payment back.

**Cause.** On the phone's own commitment the tower had only the prepaid second stage, which a spike had left behind, and nothing at all for a phone with an anchor reserve. `guardStatus` said `guarded` unless a listed fault said no.

**Fix.** The status now needs evidence of each thing that is owed ([guarded-by-evidence.md](../guarded-by-evidence.md)). A claim on our published commitment that is missing, or pays under the highest estimate, ends it and raises the alarm at once.

**Test.** `TestAPhoneThatStopsForGoodWheneverItIsGuardedLosesNothing`, in the lives "a close in a spike" and "a close with a reserve".

**Cost.** A channel reads `awaits_tower` from a settled payment until the tower has answered for it.
