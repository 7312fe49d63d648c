# review-2: a phone that runs only in short spells never enforces a claim

**Found** by the model that reviewed the roots, by reading. With a silent hub, a phone that ran for 1 s after each block let 400,000 sat expire.

**Cause.** A restarted phone waited for 2 blocks to be found in one run, and every start or wake began the 60 s hearing again.

**Fix** (`channel/spell.go`). While a claim has been unanswered for 2 blocks, the channel stores the height of the first such spell and the length of the last.
A later spell waits for half of that length, and then publishes. With 6 blocks left, 3 s of any spell will do. It holds for a phone that is suspended as for one that is restarted.

**Test.** `TestAPhoneThatRunsOnlyBrieflyEnforcesItsClaims`.

**Cost.** Up to 8 small writes a spell, and only while a claim is unanswered. A phone that wakes with 4 to 6 blocks left gives its hub 3 s, where it had 60.
A snapshot that was taken in such an outage has the stored spell, and gives the hub as little as 3 s; see known-4 and review-5 for that balance.

**Tried first.** Adding up the time spent asking until it is 60 s, as suggested. Eighteen spells of 1 s never get there. And a stored sum that is used up would let a restored disk publish
before it had dialled, so each spell asks anew.

## Given up

A claim needs a mined commitment, so enforcing takes two spells. A phone whose first spell since its claim is short, and has 7 to 18 blocks left, needs a third: `TestOpenBugAPhoneThatFirstWakesLateNeedsAThirdSpellToEnforceItsClaim`.
That spell cannot know that it will be short, or how many will follow. Up to its end it is the same as the first seconds of a long run with a hub that is slow to answer, or of a snapshot whose claim was settled long ago.
Publishing there closes the one's channel and forfeits the other's, so no rule serves all three. A force-close by the operator needs 144 blocks found while the phone runs: that delays money, and loses none.

A second model tried to refute that by publishing as the first spell ends, when its length is known. A spell that ends in a kill or a suspension has no such moment. One that ends in `Close` still cannot tell a cheat from a hub that was slow for
a few seconds, and on a snapshot it would forfeit the channel to save one payment.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
