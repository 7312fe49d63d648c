# A comb for every key

## The problem

With AVX2 the curve was a third of the hub in the rush, and most of that checked signatures. A check multiplies the signer's key, which took 126 doublings and 67 additions.
[Tables for busy keys](busy-keys.md) saved the doublings, but each took 26 kB and had to be earned by 96 uses, so phones never had one.

Since [fixed keys](fixed-keys.md), every signature on a channel is by its funding key or its HTLC basepoint. So a small table would be used many times, even for a phone.

## The options

Lim and Lee's comb writes half a factor in a few rows, and one entry of the table adds a whole column. These costs were counted in additions, with a doubling as 0.7.

| Teeth | Table | Doublings and additions | Cost of a use | Cost to make |
| --- | --- | --- | --- | --- |
| None: the ladder | | 126 and 67 | 178 | |
| 5 | 1 kB | 25 and 51 | 69 | 106 |
| **6** | 2 kB | 21 and 43 | 58 | 139 |
| 7 | 4 kB | 18 and 37 | 50 | 195 |
| The former table | 26 kB | 0 and 52 | 52 | Over 700 |

With six teeth, making the table and using it once costs only a tenth more than the ladder. So no key has to earn one, and a cache that is too small costs almost nothing. It replaced the former tables.
Only the signatures of commitments use it, so gossip and invoices cannot push a channel's keys out.

## What it gains by itself

`BenchmarkRecurringKeys` checks signatures by 16,384 keys in batches of 32, so the tables come from memory. These are three runs on a busy Zen 5 host, in microseconds for one check.

| | The ladder | The comb | Ratio of medians |
| --- | --- | --- | --- |
| AVX2 | 30.2, 30.2, 30.9 | 12.4, 14.5, 13.6 | 0.45 |
| AVX-512 IFMA | 8.0, 10.4, 11.0 | 6.3, 5.6, 5.3 | 0.54 |

The price is memory: 2.3 kB for each key that a process has met, up to 151 MB.

## What failed: affine additions

An affine addition takes 1,655 instructions where a complete one takes 2,878, if many share one inversion. [The trial](combs-affine.patch) gathers the table entries of eight vectors and
adds them in pairs, for signing and for checking. It passes every test, and needs `go generate` after it is applied.

We expected a fifth off the curve. These are the best times of two alternating sets of runs, in microseconds.

| Batches of 32 | Without | With |
| --- | --- | --- |
| Signing, AVX2 | 4.8, 6.0 | 5.0, 5.5 |
| Checking, AVX2 | 12.9, 10.8 | 12.0, 10.0 |
| Signing, IFMA | 2.7, 2.7 | 2.4, 2.3 |
| Checking, IFMA | 3.5, 3.6 | 3.4, 4.5 |

**Counting instructions misled us.** The affine formula is one chain of four multiplications, each waiting for the last, so it took 297 ns against 348. Each inversion costs 3 us more.

A second version, which is the one in the patch, split that chain over four kernels so that the processor could overlap different pairs. These are from a quiet Zen 3 host, with one full-size run of each at `load` 1.35.

| | Without | With |
| --- | --- | --- |
| Signing, in batches of 32, us | 5.5 | 4.9 |
| Checking, us | 8.8 | 8.0 |
| The curve's share of the hub in the rush | 23.4% | 22.2% |
| Loading channels into the cache | 4.8% | 5.2% |
| The hub's CPU for a payment, us | 478 | 473 |

That is 1% of the hub, for a second way to handle secrets and formulas that are right only by a proof about their inputs. It was not kept.

## How it was checked

Half of the checks in `TestRandomOperationsMatchLibsecp` now use combs. A comb names its whole key, so a key with another's tag never uses it. Only a valid key gets one, and only public factors index it.
