# The curve without AVX-512 IFMA

## The problem

Without IFMA every job went to libsecp256k1, at about 29 µs where the lanes take 3. A payment in the rush has 37 jobs, so the curve cost more than all
the rest. Intel's servers before Ice Lake and AMD's before Zen 4 are such processors, and clouds are full of them.

All times below are from Zen 5 virtual machines with IFMA turned off. **No processor that lacks IFMA has run these kernels.** The hosts' speed moved by
a fifth or more from minute to minute, so small figures are the best of many short runs.

## The field multiplication

Nearly all the work is multiplication modulo p, so we counted that first. Zen has four vector pipes.

| | Operations | Cycles a product, at best | Prototype in C, ns a product, on two hosts |
| --- | --- | --- | --- |
| IFMA, 5 limbs of 52 bits, 8 lanes, for comparison | 100, of which 70 on two pipes | 4.4 | |
| **Doubles, 5 of 52, 4 lanes** | 125, and 95 to reduce | 14 | **9.4, 10.4** |
| `VPMULUDQ`, 9 of 29, 4 lanes | 153, and 100 | 16 | 11.9, 14.7 |
| `MULX` and `ADX`, 4 of 64, one lane | 90 | about 20 | 11.0, 13.7 |
| `VPMULUDQ`, 10 of 26 | 181, and 110 | 18 | Not built |
| Doubles, 6 of 43, sums kept as doubles | 144, and 60 | 13 | Not built |

The prototypes were for timing only, and all ran at about half their bound. The three were closer than we expected. Doubles won twice: they were fastest,
and they keep IFMA's limbs, so the formulas, the ladders, the tables and the tests are shared as they stand. Scalar code would also pay for a carry chain in each
addition, and a pass over each table for each job. Limbs of 43 bits save a few carries, but need a second layout and use only two of older Intel's three pipes.

A product of two limbs takes five operations. A fused add to 2^104 gives the high half, a subtraction and a second fused operation give the low half, and two
integer additions sum their bits into columns. The usual form needs rounding towards zero. We keep Go's rounding to nearest, so the low half has a sign. Two things in the
generator make that free:

- Each low half is stored with 2^51 too much. The generator sums that surplus and takes it off, modulo p, with one constant.
- A double read as an integer carries its exponent. Sums keep such biases apart (`gen/biased.go`), so a column pays for one addition of a constant.

So every value still has unsigned bounds, and an overflow still stops the generator. All doubles are whole numbers, so none is subnormal and takes longer.

## Tuning

| Scheduler's reach, in operations | 6 (kept) | 12 | 20 | 40 | 80 |
| --- | --- | --- | --- | --- | --- |
| Instructions in an addition, of which 2,547 compute | 3,222 | 3,484 | 3,729 | 4,043 | 4,263 |
| Addition, ns for four lanes | 252 | 257 | 265 | 275 | 285 |
| Doubling | 170 | 173 | 171 | 167 | 173 |

We guessed 40. With 16 registers, spills cost all that scheduling gains. Reaches of 1 and 3 were 3% slower than 6. Multiplying by columns instead of rows, and keeping 2^104 in a
register, changed nothing. If the clock was 3.7 GHz, the addition runs at about 70% of four operations a cycle. The doubling, whose reductions wait for each other, runs at 63%.

| µs a job in batches of 32, as first built | Public | TweakAdd | MulAdd | Mul | Sign | Verify | Valid | Mixed | Mixed, alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| libsecp256k1 | 17 | 24 | 58 | 41 | 23 | 45 | 4.7 | 29 | 33 |
| AVX2 | 5.2 | 6.5 | 23 | 19 | 6.1 | 21 | 2.0 | 10.5 | 33 |
| IFMA | 1.2 | 1.9 | 5.6 | 4.1 | 2.3 | 6.0 | 0.6 | 3.8 | 17 |
| IFMA before the change | 1.3 | 1.6 | 5.8 | 3.9 | 2.3 | 6.5 | 0.6 | 3.7 | 20 |

A lone Verify or Mul takes 1.6 times as long as in libsecp256k1, and a lone Sign 0.6 times. They cancel in the mix, so nothing is routed by count.

Without the SHA instructions, as on Intel before Ice Lake, a nonce is drawn with `crypto/sha256`. That takes 3.7 µs and not 0.6, or 18 µs more for a payment. Eight hashes
side by side in AVX2 might win most of that back.

## Two tables for public values

Each was judged on a running hub, by its stage's time in the profile against the variable-base ladder's, which neither touches. The runs were a 22 s cut of `rush.toml` at
scale 0.15 with three shards. Each figure is one run of a few hundred samples, so it is good to about a tenth.

| Fixed-base ladder ÷ variable-base ladder | AVX2 | IFMA | IFMA at load 2.5 |
| --- | --- | --- | --- |
| Before | 0.78, 0.73 | 0.68, 0.67 | 0.79, 0.84 |
| A wide table of G for public scalars (fd5b51c) | 0.59, 0.65, 0.76, 0.78 | 1.00, 0.83, 0.81, 1.10 | |
| Its entries prefetched (a16c759) | 0.56, 0.62 | 0.63, 0.79 | 0.70, 0.69 |

The wide table has 790 kB and takes 24 additions for 38. **As first built it was a loss on IFMA.** On a hub it is not in the cache, and each entry cost 50 ns,
which is three additions. A benchmark of the curve alone hides that. Unpacking entries in Go also cost as much as adding them, so a kernel does it.

The table is indexed by the scalar. A vector with any secret in it takes the old path, and public digits have their own memory. Otherwise an idle lane
would index the table by the last secret that it held. `TestNoSecretReachesTheWideTable` holds that.

| Decompression ÷ variable-base ladder | AVX2 | IFMA | IFMA at load 2.5 |
| --- | --- | --- | --- |
| Before | 0.28, 0.24, 0.25, 0.29 | 0.30, 0.30, 0.31, 0.23 | 0.32, 0.30 |
| Recent roots remembered (02e2fac) | 0.15, 0.16, 0.17, 0.13 | 0.25, 0.40, 0.27, 0.40 | |
| And prefetched (5d78e30) | | | 0.22, 0.22 |

Of 100 points, 68 are remembered, 2 repeat the one before, and 30 need a root. A table four times the 2 MB leaves 28, since most of those are new points. An entry holds only y and is checked
against the curve's equation, so there is no lock and no entry can change a result. Its timing tells whether a public key was used lately, and nothing about a secret.

Together the two save about 15% of the curve with AVX2. With IFMA they save nothing in small batches and at most 8% in large ones, which is 2% of the hub and was lost in the noise of the
whole. They make start-up take 9 to 12 ms, where it took 2.

## Costed and not built

- **Tables for busy keys,** [since built](busy-keys.md). Only funding keys and revocation basepoints recur as multiplied points, in 4.6 of a payment's 12 multiplications. We put the busy channels' share at 1.4, which is
  5% of the curve before making the tables. They would miss the cache as the wide table did, and leave the other lanes emptier.
- **Jacobian doublings.** Five in a row save about 1,800 operations, converting both ways costs 1,200, and infinity needs a special case.
- **Affine sums in the fixed-base ladder,** with shared inversions. No exception can arise within one half of a scalar. They would save about 6% of the curve, from three full vectors up.
- **A fixed-base table without the split,** starting from its first entry: 36 additions for 38, and twice the memory to read.
- **Doubles in 512 bits,** for Skylake and Cascade Lake. It needs only this target's products and IFMA's lookups. But such code slows those processors' clocks, and we had none to measure.

## What the hub gains

`rush.toml --scale 0.1 --hub-cores 3` with `GODEBUG=cpu.avx512f=off`, on a machine of eight cores that also ran the peers. The first two rows ran alternately.

| | Hub CPU, µs a payment | Of which the curve | p99, ms |
| --- | --- | --- | --- |
| c30e0fd | 3,328, 3,297, 3,312 | 67% | 1,211, 1,086, 1,156 |
| 5d78e30 | 2,383, 2,211, 2,370 | 34% | 764, 733, 761 |
| 5d78e30 on libsecp256k1, once | 3,405 | 68% | 2,208 |

**That is 0.67 to 0.72, and the aim was 0.5.** The curve fell from about 2,200 µs to 800. The rest rose from 1,100 to 1,500, and three shards for 48 did not change that (2,235 in all).
Probably a hub with time to spare takes more and smaller turns. So the remainder must come from outside the curve.

The aim was set at scale 0.2, which this machine cannot compare fairly. There c30e0fd was overloaded, with a p99 of 17 s, and its queues batched so well that a payment cost 1,756 µs.
The first AVX2 build cost 1,542 and passed with 900 ms. Half an hour later 5d78e30 cost 1,589 and missed with 1,494 ms. Each ran once.

## How it was checked

Every test of the lanes, and every comparison with libsecp256k1, runs on each target that the host supports. CI also insists on `avx2`.

| Check | Result |
| --- | --- |
| `-run RandomOperations/avx2 -operations 30000000` | 30,500,748 operations, all as in libsecp256k1 |
| `-run TimingIs -timings 500000`, its cases spread over eight cores | Largest \|t\| of 22 cases 2.3 with AVX2 and 2.7 with IFMA, against a threshold of 4.5. The controls gave 61 and 7.2, and 27 and 7.7 |
| `-fuzz FuzzVector`, 120 s | 331,717 batches on both targets, no difference |
| The self-test's coverage | Every statement of the lanes, but for a hook and the other way to draw nonces |
