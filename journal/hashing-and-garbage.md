# Hashing and garbage, from the socket to the signature

## The problem

Half of the hub's 237 allocations for a payment came from scripts, HMACs, decoding and sessions. Hashing was 6.7% of its CPU, and of the
time in `sha256.Sum256` over a third was outside the processor's SHA instructions.

All runs are `rush.toml --scale 0.15 --load 1.5 --hub-cores 3 --hub-shards 3 --hub-workers 3`, one each, on an 8-core Zen 5 machine that also ran the peers.
Whole-run CPU went 976, 1,054, 1,061 and 975 us over the first four rows, with the curve's unchanged code moving in step, so it shows nothing.
The figures are counts, and shares of one profile.

## What each change gained

| Change | Allocations a payment | Bytes | Hashing, of the hub | Of the peers |
| --- | --- | --- | --- | --- |
| Before (89dabf3) | 237 | 73,400 | 6.7% | 5.3% |
| Scripts on the stack, a reused template, memos, HMAC and RIPEMD without a `hash.Hash` (b60a889) | 149 | 64,500 | 5.2% | 4.0% |
| Decrypting in place, reused deliveries, pooled handshake memory (c4848f3) | 122 | 62,300 | 5.0% | 4.1% |
| A kernel for whole hashes (2f3fdad) | Not its own | | 3.3% | 3.1% |

The last row also had other changes to the store and the channel, which do not hash. It missed the p99 limit, at 1.3 s for clear payments,
while profiles were being read on the same machine. A later build passed, undisturbed, at 0.95 s.

Slabs for three kinds of message and for our HTLC signatures, with one allocation less in an onion's payload, then took the hub from 92 allocations to 83.
Its bytes stayed at 23,500. Those two builds differ in other commits too.

**Memos.** A commitment with no HTLC took 26 blocks. Seven never change on a funding: the obscuring factor, `to_remote`, both anchors and the
outpoint's hash. They cost about 220 bytes a channel. A funding's memo checks its outpoint, because a splice fills that in late and copies the value.

**The kernel.** It takes whole blocks and a padded tail, and feeds a second hash from its registers. The generator writes its rounds and those
of the nonce's kernel from one function. Without the SHA instructions the library is used.

| ns, on a shared host | Library | Ours |
| --- | --- | --- |
| 32 bytes | 89 | 58 |
| 32 bytes, twice | 183 | 103 |
| 66 bytes, a key's tweak | 144 | 72 |
| 228 bytes twice, a sighash | 339 | 219 |
| HMAC of 32 bytes | 761 | 181 |
| RIPEMD-160 | 303 to 494 | 182 |

**Messages are never reused.** A channel keeps onions, preimages and signatures by reference, and neither the simulator nor the test rig runs
package `peer`, so a mistake there would show only in production. Only the delivery around them is pooled. Three kinds of message that nobody
keeps come from slabs, which saves calls but no bytes. A preimage does not, as a kept one would hold 31 other messages.

## What is left

The kernel is now 2.3% of the hub, or 21 us a payment on a machine where the whole hub costs twice what it does on a quiet one. These were not built:

| Option | At most | Why not |
| --- | --- | --- |
| A Step's hashes in 16 lanes | 1.4% of the hub | A commitment is a chain four hashes deep, and each link would be a switch of coroutines. Those already cost 0.7% |
| Two streams for a pair of tweaks | 0.2% | Too little for a second kernel |
| Midstates | One block in 19 | The library cannot start from one cheaply, so other processors would need a second SHA-256 |
| Remembering each HTLC's RIPEMD | 0.2% | We expected to need it. Unrolled, all RIPEMD is 0.3% |
| Fewer clock readings and timers | Under 0.5% | Neither shows in the hub's profile. A link's timer is not reset for each message |

What remains of these packages is mostly the system calls: 11% of the hub. They still make about 15 allocations for a payment, for what a channel may
keep (onions, preimages, the peer's signatures) and for handshakes.
