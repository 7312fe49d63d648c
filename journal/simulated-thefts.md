# Thefts in the simulator

## The problem

The simulator passed 22,000 fresh seeds while the README listed a dozen ways to lose money. It could not have found them. Its hub never lied, all nodes
shared one exact fee estimate, the market never passed 12 sat/vB, and a storm ended after 150 blocks. The claim window, the limit on strangers and the
freshness mark all act outside those limits. [The manual](../docs/internals/simulator.md#thefts) says what was added.

## Decisions

**A theft is a run of its own, beside the storm.** A robbery needs five or six things to meet over as many as 1,500 blocks. A storm of that length would
cost about ten times as much, and chance would seldom line them up, so that was not built. A theft draws its moves independently but starts each at a moment
that matters, and costs about 1.6 s of a core, against 2 s for a storm. Estimates, short censorship, a garbling hub and stale backups are faults of the storm too.

**The thief is the real node, with the simulator in between.** A thief with transactions of its own would be a second implementation of BOLT 3 and of the
window. Holding back the real node's broadcasts, and giving it a miner, took about 250 lines. The price is that it makes only what our node can build. So a pin
is modelled by its effect, and a timeout that the scripts allowed too early would go unused. The tests on btcd cover that.

**One set of excuses judges every lost HTLC.** The old rules were spread over four places, and excused any lost forward of up to 12,000 sat, which would have hidden
a refund that comes too early. Whether an HTLC has a window goes by what the two ends agreed, not by its flag, since a thief can leave the flag out.

## Rules that were removed to see it fail

Each row is a change of one or two lines in the node. Seeds ran from 1 until one failed that passes without the change, up to 144. The numbers belong to the
code of that hour, and only show how soon a removal is noticed. *Hub*, *peers*, *stale* and *deadlines* are the corners `thieving-hub`, `thieving-peers`, `stale-hub` and `stale-deadlines`.

| Removed | First seed | What failed |
| --- | --- | --- |
| The window: 2 blocks for 144 | hub 3, peers 4 | A payment was taken back |
| The 144 blocks that a forwarder adds | peers 23 | The hub lost 141,000 sat |
| A payee still closes at the expiry | hub 15 | A phone that ran past the expiry, and then slept, lost 54,000 |
| A forward's commitment is due 144 blocks before its timeout | peers 45 | The hub lost 188,000 |
| No refund before our timeout is valid | peers 24 | The hub lost 4,300 |
| The hub holds a windowed incoming HTLC past its expiry | peers 20 | The hub lost 40,000 |
| A claim is urgent once its commitment is mined | hub 39; **not in peers** | A phone lost 49,000 |
| A windowed channel fails plain HTLCs | hub 2, peers 119 | A payment was taken back one block after the close |
| The limit on strangers | peers 70 | One stranger cost the hub 142,000, with a limit of 100,000 |
| Only its hub-wide sum, keeping each peer's half | **Not caught** | |
| Booking a lost forward | peers 1 | The export had no `loss` |
| The freshness mark's verdict | hub 6 | A stale phone sent `commitment_signed` |
| A stale node freezes its channels | hub 6 | The same |
| Its peer's word does not release its commitment | hub 40 | It published |
| Nor does waiting 144 blocks | hub 6 | It published |
| Nor does an HTLC's deadline | deadlines 5 | It published |
| A payer's timeout shows which forward was lost | deadlines 21 | A known loss was exported as possible |
| The `possible_loss` row | deadlines 20 | A lost output had no row |
| A forced close needs `--accept-risk` | hub 1 | A revoked commitment was published |
| A suspect phone rests on the window | hub 1 | The same |
| A stale node's invoices and payments are `unknown` | hub 26 | A paid invoice read `open` |
| A stale hub collects with its payee's preimage | stale 44 | The hub lost 41,000 |

- The forward's two heights were **not caught at first**, in 144 seeds. The thief usually closed the channel itself, early enough to save a hub that was waiting.
  A thief now leaves the close to a hub that suspects its disk.
- The urgency of a claim was caught only on a phone. The case that it was made for, a hub whose reserve is tied up in stuck closes, is staged but lost nothing in 144 seeds.
- The hub-wide sum shows only if three strangers each take nearly their half.
- The deadline's removal was **not caught at first**. It has three guards, and needs a peer that stays away, so it got a corner of its own.
- The default `go test` runs 32 seeds of each theft, so it would miss the rows with higher numbers. Sweep a few hundred after changing one of these rules.

## What it found

| Find | Change |
| --- | --- |
| A claim or a penalty began at exactly the node's estimate. A phone that ran seldom, with an estimate 10% low, lost a penalty of 429,000 sat (with a delay of 288 blocks) | A node with no reserve begins at twice its estimate |
| A censored close doubled its CPFP child up to half of a windowed payment: 58,536 sat where the market asked 3,949 | Such a child stops at four times the market |
| With an estimate 25% low, a bid was not raised until 5 blocks before its deadline, and a restart of 5 blocks then cost the hub 55,000 sat | A bid that two blocks have passed over rises by a quarter |
| One censored close spent six of the hub's eight reserved coins. This was seen in a trace, and no check fails for it | Outbidding the market takes none of the coins that are kept for first bids |
| A stale node whose clock had gone back reported a paid invoice as `open` | The review covers every record of the stale disk |
| A halted node answered keyed calls with `no_answer` | They get `outcome_unknown` |
| A payment that named its channel took another after a reconnection | It keeps to that channel |

One find was open when this was written, and fails about 1% of the seeds of `thieving-peers`. If a hub's wallet holds only a reserve of 100,000 sat, a twentieth of the default,
the children of a dozen held-up closes use it up or tie it up. A claim on a commitment that is mined then gets no coin, even within its window. The judge has no excuse for that.

Three failures were the simulator's own. Censoring one member's funding holds up the whole settlement, and so every member's close. A client's retry on another channel hid
the first HTLC from the judge. And with blocks 0.6 s apart, a clock that was 45 s fast made a restarted phone take new blocks for old ones.

## What is still excused

A windowed payee loses if it is off for a whole window, if fees stay beyond its claim for the whole window, or if it runs only once and its first bid is too low.
A hub loses a forward whose payee holds up the close for longer than its expiry delta. If that payee has the claim window, the limit on strangers does not bound the loss.
Nothing checks that a full limit on strangers hinders only strangers, since a payer cannot see why a forward was `busy`.
