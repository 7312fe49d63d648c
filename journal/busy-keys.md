# Tables for busy keys, and what else is left in the curve

## The problem

Multiplying a point that is not G takes 42% of the curve's time, nearly half of it in doublings. A table of the point's multiples needs none. But a table takes
26 kB, and a hub has 150,000 keys that recur. The prototype gave every key one after 32 uses, and gained nothing in the rush.

## The design

- **HTLC signatures are checked against the basepoint.** Their key is new in each commitment, but is the basepoint plus a known multiple of G, and that multiple joins the check's own.
  So a channel's HTLC signatures all use one point, whose square root is known too. libsecp256k1 still checks against the key itself, and the tests compare the two.
- **Keys compete for 2,048 slots.** A use adds one to the lead of the slot's key, and a use of any other takes one off. A lead of 96 earns the table. So the keys of
  idle phones never get one, no clock or list is needed, and building costs a bounded share of each use whatever a peer sends.
- **Only public factors** may use a table, since its address gives the digit away. They share the code of G's wide table, with a table for each lane.
- A term with a table still takes a free lane of the ordinary ladder if there is one.

## What it gains by itself

Three hub cores and three shards, one run each, on a machine whose speed drifts by a fifth from run to run. So trust the shares, and the ladders' time against that of
the fixed-base ladder for secrets, which the tables do not touch. With few samples in that, it is good to about a fifth.

| Without and with tables | The curve's share of the hub | Ladders for public scalars and points ÷ that for secrets |
| --- | --- | --- |
| `three-candidates.toml` cut to 30 s, scale 0.006 | 35.2% to 32.0% | 4.2 to 2.7 |
| `saturate.toml` cut to 16 s, scale 0.006 | 24.3% to 23.4% | 4.0 to 4.2 |
| The same with AVX2, scale 0.003 | 38.7% to 38.5% | 5.1 to 3.9 |
| `rush.toml` cut to 22 s with no splices, scale 0.3, `load` 0.9, 15 shards | 20.1% to 20.9% | 2.6 to 2.9 |

We expected a check with a table to cost a third of one without, and it costs over half. Its 52 entries miss the cache. So this is worth 3% of a hub that checks many
HTLC signatures, and too little to see elsewhere. With thousands of full channels in a process the slots run out.

**In the rush they lost.** Counting uses took 0.4% of the hub, and hardly a vector used a table. In these runs (30fb862) every key with a public factor competed. Now only
HTLC basepoints do, which is a quarter of the counting in the rush and two thirds of the uses with three candidates. That last change was not timed.

## G's wide table

The same cut of the rush, one run each. All missed their p99 on this machine, with or without the change.

| | Waiting in prefetches, % of the hub | Wide ladder, % of the hub |
| --- | --- | --- |
| All 96 entries asked for at once, no busy keys | 0.9 | 2.0 |
| Two windows ahead (acc5503), no busy keys | 0.9 | 0.9 |
| Two windows ahead, with busy keys | 0.7 | 2.1 |
| The same with windows of 9 bits: 245 kB for 790, and 30 additions for 24 | 0.7 | 2.3 |

Neither change shows through the noise. We kept the spread hints, which a key's table of 208 entries needs, and the wider windows.

## Three candidates

The aim was 1.2 times the CPU of none. At scale 0.006 it is 319 us against 217, in runs two minutes apart, so about 1.5. A signature covers the funding that it spends, so each
candidate needs its own: 8.6 made and 7.2 checked for a payment, against 2.5 and 2.1. Keys and scripts are already shared. At the best rates that we have measured, those
signatures alone add 20 us, and their bytes add half to the log. The cheaper the rest becomes, the further off the aim is.

## Shapes that we did not tune to

One run each, three hub cores, against c30e0fd on the same machine within three minutes.

| Hub CPU for a payment, us | c30e0fd | 445847c | |
| --- | --- | --- | --- |
| `above-dust.toml --scale 0.3` | 543 | 354 | 0.65 |
| `one-busy-peer.toml` | 464 | 343 | 0.74 |
| `saturate.toml` cut to 16 s, scale 0.004, `--full-onions` | Its lab has no such flag | 258 | |

The busy peer is the worst. Its profile has nothing of its own: its 400 phones take 2.2 commitments a payment, in small turns.

## Costed and not built

| Idea | Why not |
| --- | --- |
| Checking signatures in a batch, with R's parity as a hint | R needs a square root and a ladder of its own, about 70 additions. That is what a whole check costs with a table. Without one it might save 15% of a check, from some 50 at once |
| A nonce from two SHA-256 blocks, as in BIP 340, and not 18 | 3% of the curve, and 8% with three candidates. It would give up the bit-for-bit comparison with libsecp256k1's own signing |
| The wide table for a secret that the peer has revealed | Under 1% of the curve |
| Sending each point's y | Roots are 5% of the curve, and the onion's point cannot have one. It adds 32 bytes to each revocation |
| The sender of a short onion gives the next point, so that the hub does not blind | One in ten of the multiplied points, or 4% of the curve, for 33 of the onion's 200 bytes and another format |
| Leaving out keys that a commitment does not use | Done already: one with no HTLC output derives two of the four |

## How it was checked

At ee39edc, `-run TimingIs -timings 500000` gave a largest |t| of 2.5 with IFMA and 2.6 with AVX2, against a threshold of 4.5, and the controls were all seen.
611,204 random operations on each target were as in libsecp256k1. The self-test at each start now builds a table and uses it.
