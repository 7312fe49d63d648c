# Caveats that were wrong answers

## The problem

[Reading the sources](sources.md) ended with eight weaknesses, each stated in the docs. A stated wrong answer is still wrong. For each
we asked whether every Lightning node shares it, or whether a design could remove it. Going through them turned up four more,
marked *new*.

## What was fixed

| What was wrong | Fix | Test |
| --- | --- | --- |
| A payment not worth taking back was `failed` while its payee could claim it | `unknown`, until the chain decides | `TestAPaymentNotWorthTakingBackIsUnknownUntilTheChainDecides` |
| A payment in flight on an old disk was `failed` | `unknown` | `TestOldPhoneThatMissedAMutualClose` |
| *New:* a payment too small for an output was "taken back on chain", when the miners had it and the payee was paid | `unknown` | `TestAPaymentThatACloseGaveToTheMinersIsUnknown` |
| An invoice stayed `paid` after its money went back, and the books called that a fee of the close | `reversed`, and a loss | `TestAnInvoiceWhoseMoneyWentBackIsReversed` |
| *New:* our own hub closed a sleeping phone's channel to take back a payment whose preimage it had, and had been paid for | It does not close | `TestAPayeeThatSleepsAfterShowingItsPreimageKeepsThePayment` |
| *New:* it took the same payment from a phone that had closed and had no coin | It waits 1,008 blocks | `TestAPayeeWithNoCoinKeepsAPaymentThatTheHubWasPaidFor` |
| *New:* a node that was catching up could settle a held payment that had expired | It cancels | `TestAHeldPaymentIsNotClaimedFromBehindTheTip` |
| A wallet with no coin published no claim | Its anchor pays for one | `TestWithNoCoinTheAnchorPaysForTheLargestClaim` |
| Claims began with 10 blocks left | 18 | `TestHazard50DeadlinesRunWhileThePeerIsSilent` |
| At 200 sat/vB, a forward of up to 200,000 sat was given up 12 blocks after its expiry | Only under 10,000 sat | `TestAForwardIsNotGivenUpForASpikeInFees` |
| A short onion told the next node that a hub was itself the payer | A hub pays with full onions | `TestAHubsOwnPaymentsHaveFullOnions` |

**Unknown, not pending.** Leaving such a payment pending needs no new status, and had been tried: five of the simulator's seeds ended
with calls that were never answered. A call that reports `unknown` ends, and the hash stays barred to other keys. It has its own error
code and exit status, since `no_answer` tells a client to repeat the call and `rejected` tells it to pay another way.

**Reversed, not paid later.** An invoice could wait to be `paid` until the HTLC's removal is irrevocable. That is a round trip more for
every payment, and up to 1.5 s on a channel that [lingers](when-to-sign.md), and a payer would hold a proof for an invoice that is not
yet paid. The receipt stays in the export, beside a loss, so that an earlier export is not contradicted. The claim carries a flag that
it paid an invoice. With the hash alone, anyone who had paid an invoice could reverse it by losing a forward of the same hash.

**The hub's part** was the larger loss, and neither end was at fault by the BOLTs. BOLT 2 has the offerer close once an HTLC is past
its expiry. But a hub that has the preimage has been paid upstream, so the money is the payee's and waiting costs one HTLC slot. After
a close, 1,008 blocks outlast the 720 for which a phone's own balance is locked, and that balance then pays the fee.

**18 blocks** could not simply replace 10. BOLT 11's default lets a payment arrive with 18 left, and a held one may be settled with 15,
so a block found during the round trip would have closed the channel. Raising our minimum would refuse other nodes' keysends. The peer
gets 2 blocks from the preimage instead, and 10 stays as the floor.

After these, the simulator passed its 200 seeds and seeds 201 to 1,400. In those 1,200, 18 invoices were reversed that had stayed `paid`.

## What stays, and why

The wallet with no coin has since been [fixed](no-coin.md), and the hub's 1,008 blocks have [gone](agreeing.md).

**A wallet with no coin, against a peer that cheats.** The peer signs our HTLC transactions with no fee, so a fee needs another input,
and all else that our commitment pays us is locked. The anchor's 330 sat is the only such input, and relays one claim. Our first test of it
failed, with the market at 5 sat/vB: it is a last resort and no guarantee. What is at risk is the payments whose preimages have gone out
and whose removal is not yet irrevocable.

| Option | Why not |
| --- | --- |
| A reserve by default | A phone whose hub opened the channel has never had a coin. One that has can set `wallet.anchor_reserve_sat`, but as a default it would stop a user from emptying the wallet |
| Refuse payments without a coin | A new wallet could not be paid |
| Cap what it accepts | The loss is smaller and still there, and large payments fail for good |
| Leave the close to the peer, whose commitment we can claim from without a coin | The peer closes only after the expiry, when the claim is a race that the peer begins |
| HTLC transactions that carry a fee, as in the older `option_anchor_outputs` | This removes it up to that fee rate. It is a second channel type, with its own trimming and scripts to check, and was not built |

**A pinned splice.** Whoever has an output of an unconfirmed transaction can fill its limit on descendants. Only version 3 transactions
prevent that, and they are limited to 10,000 vB, a fifth of a full settlement. Without pinning, the commitment's child already pays what
a splice lacks when HTLCs are at stake. Replacing a standard splice needs the peer, who by then is gone.

**A forward that the chain has not decided.** From its expiry the sender can take the incoming HTLC back on chain whatever we do, so
failing it a block before loses nothing more. One under 10,000 sat is given up earlier, only while the fee to decide it is more than half
of it. Every node that forwards small payments bears that.

**The short onion.** Its length is the leak, and its length is [the saving](onions.md). The hub learns that two phones, which do not
normally forward, are the ends. The payee learns that the payer is the hub's peer.

**A payee that is off** cannot claim, as on any node. If its peer never got the preimage, the payer is refunded and the invoice reversed.
