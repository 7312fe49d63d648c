# Preimages ahead of the gates

**As first built, a preimage skipped both gates, and that gave a wrong answer ([thub-1](bugs/thub-1-a-proof-that-the-hub-had-lost.md)).** It now waits at the gate of the payee's shard, and skips only the payer's.
The argument below is the first design's. Its mistake was to accept the payee that never comes back.

## The problem

A forward's preimage waited for two commits on its way back: one on the payee's shard, before the letter left, and one on the payer's, before `update_fulfill_htlc` did.
In the rush a gate took 8 to 25 ms. Between zones it takes a round trip more. I took both waits for needless, since a preimage is true whether or not the hub has stored it. That was [wrong for the first](bugs/thub-1-a-proof-that-the-hub-had-lost.md), which has been put back. The argument and the figures below are those of the design that skipped both.

## Options

| Option | Saves | Verdict |
| --- | --- | --- |
| Send the numbered letter before its commit | One gate | Unsafe. The next leader may give that number to another letter, which would then be taken for a repeat |
| Send an unnumbered copy, and settle the incoming HTLC on it | Both | Wrong books. If the payee's shard loses the record and the payee never repeats itself, the hub has income that no shard books. An export would also miss the money in transit |
| Let a lone `update_fulfill_htlc` skip the payer's gate, if nothing for that peer waits there | One gate, for any peer | Not built. It needs no new message, but most fulfils to other implementations share a write with a signature, which must wait |
| **Send an unnumbered copy, and pass it on as a notice that changes no state** | Both | Chosen at first. The copy now waits at the payee's gate, so one gate is saved |

The first three were only reasoned about.

## Why it is safe

The rule is that a notice changes nothing that the hub stores, and that nothing relies on one. The letter and `update_fulfill_htlc` follow as before.

- **A deposed leader.** Its notice is still true, because the payee has revealed the preimage and both shards check its hash. The payee stored it first, and repeats it to the next leader.
- **A payee that never comes back.** If the hub has lost the record too, the HTLC times out and the payer is refunded, although it holds a proof of payment. It books that as a gain, as it always has when a
  peer fails an HTLC after an unsigned fulfil. The payee loses what it would have lost before, by revealing a preimage and not claiming it. **What is new is that the payer then has the proof.**
- **A restored hub** knows no more and no less for having sent a notice. The payer keeps the preimage with its HTLC, and lists it at a close, as it does after a fulfil.
- **What the payer reports.** It reports success once its own record has the preimage, as before. A read of the hub just after that may not show the forward yet.
- **The hub's own invoices** get no notice. Their preimages are secrets until the invoice is stored as paid. Nor do trampoline payments, which were left out for simplicity.
- **Order.** A notice overtakes what waits at the gate, so the receiver takes it at any time, and ignores one that it cannot match.
- **Peers of 0.5.0** lack the feature bit, and get the fulfil at once. **A cluster in a rolling upgrade** sends neither the copy nor the notice until it is at format 9.

The simulator holds each notice to that: the peer has the feature and has offered an HTLC with that hash, and the sender is not the payee. All its rules on payments and books apply as before.

## What it costs

If the fulfil would have gone alone, it now waits for the next write, so the notice takes its place. If it would have gone with a signature, the notice is one more write. The copy is one more message between shards.

My guess was that nearly all payers linger, so that the writes would stay as they were. In a short `rush.toml` at scale 0.08, writes to peers rose from 3.3% of the hub's profile to 6.7%, of which the notices were 2.3.
The host was so overloaded that the two runs had different numbers of retries, so that gives only the direction. But it would lower the highest load that passes. So a machine sends notices only while it has
[slack](resting-by-need.md), and a hub near its limit gains nothing from them. A hub of one machine sends none, since its gate is one flush.

## What it gained

These are alternating runs of the traffic of `rush.toml` for 24 s with no splices, with `--scale 0.02 --hub-cores 3 --hub-shards 6`. That is about 150 payments a second. The host was busy, and notices were sent whatever the slack.

| | Added, median / p99, ms | Median, ms | Hub CPU for a payment, us |
| --- | --- | --- | --- |
| Without | 61 / 206, 60 / 216 | 237, 239 | 4,720, 4,683 |
| With notices | 49 / 202, 53 / 220 | 227, 232 | 4,861, 4,899 |

So a calm hub in one zone gains about 10 ms of the median and nothing of the p99, for 4% more CPU. It should gain two more round trips between zones, which was not measured. Nor was a hub of full size.

Those runs skipped both gates. The present design skips one, and none for a forward within one shard, so it should gain about half as much. That was not measured.
