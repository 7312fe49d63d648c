# unlisted-11: a node that is off neither claims nor punishes

**Found by** the model that listed what was known to be wrong with 0.4.0. A payee that is off for its whole claim window loses a paid invoice. A phone that is off for a whole `to_self_delay` does not punish a revoked commitment.

**Test.** `TestOpenBugAPayeeThatSleepsThroughItsWindowLosesThePayment`.

## No fix is possible within the node

Nothing was built, because the argument holds for any code at the two ends.

1. A peer must be able to get its money back alone, in a finite time, since our node may be gone for good. So in each state it holds transactions that pay it its balance, and the HTLCs that it has offered.
2. Whether those are valid depends only on the chain. A revocation or a preimage that is sent to the peer changes nothing on the chain, so they stay valid afterwards. Bitcoin has no way to make a signed transaction expire.
3. They can therefore be stopped only by a conflicting transaction that is mined first.
4. A node that is off sends nothing. It cannot have left its answer in the mempool either, since that spends a commitment which has not been published, and no mempool keeps an orphan for long.

So somebody else must keep the answer, watch the chain, and publish it. The peer will not, since it is the cheat. Any third party that does is a watchtower, which is a new service with a protocol of its own.

| Other way | Why it is no cure |
| --- | --- |
| A longer window or delay | It only moves the bound, by step 1, and an honest peer waits as much longer for its money |
| Have the hub sign the payment over before we give the preimage | The payee could then keep the money and withhold the preimage, and the hub would bear the loss |
| Give the preimage, but report `paid` only once the hub has signed | The payer still has its proof of payment, and the hub the money |
| Spend the funding at each update, or before each stop | That is a transaction for each payment or each run, so there is no channel. A phone that is killed or loses its network also gets no last step |
| Leave the answer with a chain server, or in peer storage | Neither protocol has a call that publishes later. One that did would be a watchtower |
| Wake the phone by a push | The hub sends those, and a phone that is off gets none |

What can be done without a third party is in place. A hub's other machines take over from one that is off. A phone [says when it must run](../../docs/wallets.md#payments-that-need-the-phone-to-run).

## With a tower

A guarded phone still lost a payment if it was killed between the preimage and the upload, or if the payer stalled on over 100 claims. A third upload could also push the oldest claims out. That is now narrowed (`channel/towerhold.go`).

- **The claim goes before the preimage** while the unsigned payments come to over 100,000 sat. It is their sum that counts, or a payer would split its payment. The phone signs nothing meanwhile, since a new commitment would need new claims.
  It waits 2 s at most, and not for a tower that is failing, so a dead tower stops nothing.
- **The payer gets 50 preimages at a time,** and their claims come first in an upload.
- **The tower drops no claim that the payer could make needed.** A phone marks those, and the tower refuses an upload that would push one out. Refusing every upload that evicts anything was rejected on paper: a hub can fill the room with claims on the phone's own past commitments, and would then keep the new ones out.

**Tests.** Those of `tower/hold_test.go`.

**Cost.** A payment of over 100,000 sat to a phone with a tower takes one more round trip to the tower, and 8 signatures for each commitment. Such a phone sends no early notice of a preimage.

## Small payments

Up to 100,000 sat were still lost if the phone was killed in the 2 s that a payer had to sign, before their claims were uploaded. Both cures were built.

| Option | Result |
| --- | --- |
| Hold every preimage until the tower has its claim. That is deleting `mostAheadOfTower` from `mayReveal` | It ends the loss while the tower is well. But every receipt waits for the tower, against the manual's promise, and for 2 s if that has gone silent. Two fault tests fail on that |
| **Upload the claim in the same Step as the preimage, and wait for nothing** | Chosen |

The first version of that made a silent tower hold up the end of a run for 3 s more, since the news of the payer's signature queued behind the claim. An upload whose claims are no longer needed now gives way after 3 s.

**Test.** `TestTheClaimOfASmallPaymentLeavesWithItsPreimage`. It replaces the test that a prompt payer costs no claims.

**Cost.** Each receipt of a guarded phone takes one more upload, and 8 signatures for each commitment.

**What is left.** Up to 100,000 sat if the preimage gets through and the upload does not, as when that has to follow another by 100 ms, and any sum while the tower fails (`TestOpenBugAPhoneThatIsKilledAsItSettlesLosesASmallSum`).
