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
