# Cheaper signatures

## The problem

In the rush, 0.5.0's hub spent 101 us of a payment's 515 in the curve, and 22 in building and hashing transactions. The curve's floor by its own benchmarks was 77.
We expected to find the gap in lanes that are not full and in cold combs. **It was not there.** The additions in the profile came to 690 lanes for a payment, against 570 that its jobs need, so the lanes were over four fifths full.
Making combs took 2 us, and the handshakes' ECDH 6. So the floor itself had to fall.

All times are from one busy Sapphire Rapids host, in microseconds. Each is the least of at least 24 short runs, taken in turn with the version before it, unless it says otherwise.
No change was timed alone on a whole hub. *For a payment* multiplies a gain by the rush's 6.5 signatures and 4.8 checks.

## What each change gained

| Change | AVX2 | IFMA | For a payment, AVX2 |
| --- | --- | --- | --- |
| A nonce from one hash | Its 1.2% of the hub's profile, less 0.1 us a signature | The same time | 5 |
| G's table read once for both halves of a secret | A signature 4.83 to 4.42 | None | 2.7 |
| G's entries added in XYZZ coordinates | A signature 4.39 to 4.08. A check did not move | 2.04 to 1.93 | 2 |
| A large comb for a busy key | A check 8.6 to 6.5 | 4.2 to 3.1 | About 4, if such keys make 45% of the checks |
| A check compares x with r·z, and so needs no inversion | 8.68 to 8.58, with the combs' simpler prefetching | None | 0.5 |
| RIPEMD-160 unrolled, in one run of each | 0.49 to 0.15 | The same | 2 |
| A comb for the peer's revocation basepoint, the least of four runs | 19.5 to 10.0 | Not timed | Only with BOLT 3's derived keys |

These are in batches of 16. **Together they are about 16 us, or an eighth of the two rows. The aim was half.**

**Nonces.** RFC 6979 takes 18 compressions of SHA-256, and had a kernel of its own. With fresh entropy in the input its only merit is its name. BIP 340 hashes the entropy, the key and the message once, and so do we.
A restored machine that draws the same entropy again still gives each message its own nonce. A signature without entropy is RFC 6979's as before, and goes to libsecp256k1.

**Reading the table once.** A secret digit must read all 64 entries of its row. Both halves of a scalar use the same row, and AVX2's permutation moves 32 bits, so each half of a lane now looks up its own digit. That takes 519 instructions for 772.

**XYZZ.** This addition has 2,469 instructions where the complete one has 2,874, but fails on equal or opposite points. Within one half of a scalar there are none: the total is an odd multiple of G, and the entry an even one.
So each half has its own total, and only the additions that join them are complete. A check's two more conversions and joins use up what its 24 entries save.

**Large combs.** [Combs](combs.md) costed one of 32 kB at 2% of the hub. With ten teeth it takes 12 doublings and 25 additions, for 21 and 43. A key earns one with 128 uses in which it made at least 1/2,048 of the node's checks.
At most 2,048 are kept, which is 64 MiB, and one that is still in use is never pushed out. So more busy keys than that cannot keep a node making tables.

## What failed

| Trial | Result |
| --- | --- |
| [Affine additions](combs-affine.patch) again, with AVX2's addends packed into whole cache lines | A signature took 4.70 for 4.88 in batches of 16, and 4.22 for 4.71 in batches of 32. IFMA was slower in both. A Step has about 16 to 20, so the inversions eat the gain |
| XYZZ in the combs | Its doubling takes 235 ns against 213, which leaves 7% on AVX2 and 2% on IFMA. A peer can also steer a comb into an exception, so it would need a second path |
| Hashing two messages at once | A commitment's digests took 12% less, and its template 5% more. A visit to a channel did not move. We had guessed 35%, but this processor's SHA unit is nearly busy with one. On Zen it gains, and was [taken up later](the-payment-path.md) |
| A kernel that gathers a comb's entries | 8.50 for 8.53. We had blamed stalls between scalar stores and vector loads |
| Montgomery multiplication written out in Go | 72 ns for 80, for a second copy of the loop |

| Costed and not built | Why not |
| --- | --- |
| Windows of 13 bits in G's public table | 0.4 us a check, for 2.6 MB and about 20 ms more at every program's start |
| Checking in batches, with the nonce points sent along | A lone signature still takes about 77 additions for 82 |
| One sighash for all candidates | Each spends another funding, so only the hash of the sequence is shared: 2 blocks of 16 |

## How it was checked

`TestRandomOperationsMatchLibsecp` ran 300,000 operations on each target. `TestTimingIsIndependentOfSecrets` passed with 100,000 timings. With 20,000 one of its controls, which must leak, was not detected.
The test that steered every fixed-base addition into each exception now steers the two that can meet one, and another gives the rest the digits that come nearest.
