# Both ends of a payment, after a close

## The problem

Two faults were seen on the real binaries. A payee claimed 200,000 sat, lost its link and closed. The hub read the preimage from the
mempool, collected from the payer, and then took the same HTLC back: it gained 196,502 sat by following its own rules. With 300 sat, the
payee said `paid` and the payer `failed`, for good.

The first had a one-line cause: the choice to wait read the snapshot's preimage, and not the one learnt since. Fixing that line would have
left the kind in place. Searching for the rest found these:

| Case | What happened |
| --- | --- |
| The preimage was known before the close | The hub waited 1,008 blocks, and then took the money all the same |
| The preimage came after our timeout was published, or even mined | It was collected upstream, and the timeout confirmed |
| Two HTLCs had one hash, and the payee claimed one | Both were collected, and the second was also taken back |
| A payer, not a hub, learnt the preimage after the close | `succeeded`, and it took the money back |
| An output of 354 to about 1,000 sat | Worth nobody's fee, so the hub failed it and the payee stayed `paid` |
| A held invoice whose HTLC the close had lost | `SettleInvoice` said `paid` |
| A commitment's child | Paid for HTLCs that were already the peer's |

## Paid or taken back, never both

An offered HTLC now takes one of two roads, and the choice is stored before anything leaves.

- Once its preimage is passed on, we never spend the output. The 1,008 blocks were meant to recover money that a payee had lost for good.
  But the hub has been paid, so that is not the hub's money, and any bound is some phone's holiday.
- Once our timeout is published, only the peer's own spend of that output makes it paid. A preimage in a message is then ignored, which is
  as safe as if it had never been sent. Holding it, to use if the chain stayed undecided, was the other option. It brings back collecting
  with our timeout still in some mempool.

A preimage in a spend settles only that output's HTLC. We first kept settling by hash, since a second part of a payment is then
collected sooner. `TestHazard49OnlyTheNamedHTLCIsClaimed` failed at once: the second HTLC there is a probe that its payee never claims,
so it would have been collected and then left on chain for ever. Only where outputs cannot be told apart, in a revoked or unknown
commitment, does the hash still decide.

## A late claim against our timeout

That left one road open: the peer's claim is in our mempool, we collect, and our timeout is mined. We took it for a matter of miners that
never saw the claim, and thought that waiting for the block would reopen the pinning attack that [reading the mempool](onchain.md#preimages-from-the-mempool)
closes. Both were wrong. The simulator has one mempool, and found it twice in 20,300 seeds (740892 and 632702, at 6a3779b).

A commitment that is mined after the expiry lets both ends spend in the same instant. The hub decided on its timeout and asked the mempool in one step.
The answer had the payee's claim, so it collected 16,116 sat. The timeout then left the gate, and replaced that claim. And waiting need not be for ever:
the preimage can be stored, and used while there is still time.

| Change, alone | The two seeds | Directed tests that still fail |
| --- | --- | --- |
| No timeout leaves before a look at that height is answered | Pass, and both payees are paid | 3 of 4: the claim comes after the timeout has left |
| A claim seen after our timeout counts only when it is mined, or at the forward's deadline | Pass. In 632702 the payee loses a claim that was there first | 1 of 4: the hub outbids a claim that it could have read |
| Both, as chosen | Pass, and both payees are paid | None |

The look comes before each rise in the fee too, since a replacement evicts a claim as well as a first timeout does. One that hangs costs one block. Our first
version looked at every block, timeout or not. It then collected 500 sat for a claim too cheap to be mined, whose payee had reversed it (`TestBothEndsAgreeOnASmallPaymentAfterAClose`).

A payment of our own has no deadline, so it ignores the mempool once its timeout is out, and goes on bidding. For a forward:

| Choice | Why |
| --- | --- |
| It stops bidding once it has the preimage | Outbidding a pinned claim could cost half of the HTLC, to gain nothing |
| It waits until 12 blocks after the expiry | The least `expiry_delta_blocks` is 34, which leaves 22 to collect in. The usual 80 would allow longer, but the outgoing channel does not know the incoming expiry, and the setting may have been raised since. Storing it would add bytes to every payment |
| It does not collect while its timeout is in a block that is not yet final | A reorg would show the claim again, or leave the output unspent, and either collects |

**What is left, for every node.** Neither spend is mined by that deadline, or the hub comes to it later still; the hub collects; and then a timeout that it published
before it saw the claim is mined. BOLT 3 gives the claim no expiry, and a published transaction cannot be recalled. So a node that has to answer upstream before the chain has
decided can only choose which way to be wrong. If it collects, it may keep the payment. If it does not, it may pay it out of its own pocket, and a payee can bring that about on purpose. BOLT 5 lets a node
read the mempool (quoted in [LND 6566](https://github.com/lightningnetwork/lnd/issues/6566)); LND's [7564](https://github.com/lightningnetwork/lnd/pull/7564) does so, and LDK's
[2341](https://github.com/lightningdevkit/rust-lightning/issues/2341) proposes it. We collect, since the payer then has a true proof of payment, and money that is kept can be returned. The
export has a `gain` with the payment's hash, where it had none. The simulator's rule still counts this case as a fault.

## What the chain cannot say

For an HTLC with no output, the payee's money is the miners' either way. Whether the payer succeeded depends only on whether the hub got the
preimage, and a payee whose link dropped cannot know that.

| Option | Why not, or why |
| --- | --- |
| Always `reversed` | Wrong whenever the hub heard. On a channel that lingers, the preimage is 1.5 s ahead of its signature |
| The hub collects only once the removal is signed | A round trip, or that 1.5 s, more for 38% of the main job's payments |
| `paid` until the hub says otherwise | Wrong for ever if the hub never returns, and the money is not there |
| `reversed` when the close is final, unless the hub is known to have the preimage; `paid` again if it says so later | Chosen. It is right at once in the fault's case, and right in every case once the two have met |

They meet through `paid_htlcs`, sent only on a closing channel. It also lets a payee show its preimage without a transaction, and a payer
learn the end of a small payment that was `unknown`. A payee leaves out a payment that it could never collect, so that the payer is
refunded and not given a receipt, unless another part has given one already.

Our first version had the hub list only what its books still counted. It had just written its own incoming dust off as a loss, so the payer
was never told. The list now comes from the outcome and not from the books.

A channel with such an HTLC stays on record for 2,016 blocks, not 100. An acknowledgement would free it sooner, for one more stored fact.

## Refusing to settle

Asking the channel at each `SettleInvoice` would be a letter there and back for every held payment. Instead the close tells the invoice, once,
and the invoice is cancelled. A settle that crosses that letter is `paid` and then `reversed`.

None of this runs for a payment on an open channel, but for one bit in a flags byte that was already stored.

## Two limits that every node has

**A forward that the chain does not decide in time.** Once the incoming HTLC expires its sender can take it back, and the outgoing one can be
claimed until our timeout is mined. No rule of ours changes either, since the second is in BOLT 3's script. A node can only choose whether
to lose the incoming channel as well. Core Lightning fails the incoming HTLC 3 blocks before its expiry
([pull request 6378](https://github.com/ElementsProject/lightning/pull/6378)). LDK's [2457](https://github.com/lightningdevkit/rust-lightning/pull/2457)
proposes the same. LND fails dust before the close confirms ([9068](https://github.com/lightningnetwork/lnd/pull/9068)), and has
the larger case open as a choice between the two losses ([9128](https://github.com/lightningnetwork/lnd/issues/9128)). We give up earlier only
while deciding would cost more than half of the HTLC, when waiting buys no answer.

**A payee must be running.** An HTLC returns to its offerer at its expiry unless someone publishes the preimage first. That is what lets a
payment fail, so no node is without it. Only the payee has the preimage, or a third party that it trusts with it. What was ours to fix is
fixed: a hub that has heard the preimage now waits without limit, one that has not wakes the phone, and a phone that comes too late says `reversed`.
