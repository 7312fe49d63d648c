# A visit to a channel

## The problem

A payment makes 5.4 visits to a channel. The plan for 0.6 put each at 30 us, and proposed one flat block for a channel's hot state, running totals and one stored row for a visit, if a prototype came under 15 us.

**The 30 us were a whole Step's share.** In 0.5.0's profile the channel's logic took 30 us for a *payment*, saving it 19 and loading it 25. That is 14 us a visit, and a third of it was loading one channel three times.
`BenchmarkVisits` drives 4,096 channels in turn, so that every visit is cold. With the curve's arithmetic left out by a patch, a visit took 7 us before any change below: decoding, hashing, signing's bookkeeping, saving and encoding, with no store beneath.

| Share of that | |
| --- | --- |
| SHA-256 and RIPEMD-160 | 17% |
| Loading the channel's 5.2 kB | 11% |
| Decoding and encoding messages | 10% |
| Advance, without signing | 10% |
| The digest that finds changes to the slow state | 5% |

Nothing else had over 3%. So we did not rebuild the path.

## What was changed

The host's noise was larger than any of these, so each is credited by what it removes from 0.5.0's profile.

| Change | At most |
| --- | --- |
| Advance sends its updates a second time only if splicing has paused, resumed or sent something | 0.5% of the hub |
| The outputs that each side has on offer are a running total. They were counted in every Advance, twice | 0.3% |
| A pass over the HTLCs reads two cache lines of each, not four | 0.4% |
| An onion is copied once, and a TLV record's length is not inserted afterwards | 0.2% |

## Costed and not built

**Visits that know they are only for a payment.** A prototype skipped the digest and all of Advance but the updates. It took 34 to 42 us for a payment's visits, against 41 to 51, in five runs of each. That is under 2% of the hub, and is a ceiling.
A payment does change the slow state: bonds, allowances, cutovers, the guard, a coin's lease. Each such place would have to say so, and one that forgot would lose state that guards money. The digest exists so that none has to.

**One row for a visit.** A channel writes about 16 of a payment's 26 keys. We put a key at 0.9 us over three replicas, and a byte at 0.01.

| Layout | Keys | Bytes | Estimated, us |
| --- | --- | --- | --- |
| As it is | 16 | 1,350 | |
| All the hot state in one row, written at each visit | 8 | 2,900 | 8 more |
| A ring of 16 rows of changes, folded into the present rows when it is full | 9 | 1,550 | 4 less, but every onion then reaches the checkpoint, where most now cancel |
| The activity's counts ride on another row | 14 | 1,320 | 2 less |

None repays a new format and its migration.

## Rounds that could be saved

These are the commitments that the hub signed for a payment, in `rush.toml --scale 0.1 --load 1.3` with 30 splices.

| What it carried | |
| --- | --- |
| A new HTLC | 1.85 |
| Only proofs, for a peer that gave no leave to stay | 0.11 |
| A fee update | 0.05 |
| Only proofs, after 10 s or at a limit of staying | 0.02 |
| A failure | 0.01 |

So a longer stay would save under 1%. On `three-candidates.toml` above dust, every round carried a new HTLC. What is left there is in [fewer HTLC signatures](htlc-signatures.md#designs-that-were-not-built).
