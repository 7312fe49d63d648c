# What real traffic costs

The aim was 0.6 times the hub CPU of 0.5.0 for an outside payment, a payment on six replicas, and a payment or an invoice through the API. **None reached it.**
The bytes fell by up to 40%, and the CPU by about a tenth at most.

## The result

These are alternating small runs of af546640 and fe792340 under the same peers, on four cores of a host whose load average was 30 to 120, with IFMA. Every audit was exact.
One binary varied by 30% between runs, so trust the counts. Nothing was run at full size.

The hub now [spends idle CPU on shorter rests](resting-by-need.md), so its CPU for a payment says little until it is short. *Full rests* is a build with `mostSlack = 0`, which is how it behaves then.

| For each payment | CPU, as it ships | CPU, full rests | Bytes | Allocated |
| --- | --- | --- | --- | --- |
| Outside, 590 a second | 1.01, 1.06 | 0.81, 0.95, 1.24; and 0.82, 0.93, 0.88 before the last two changes | Records 7,170 to 4,990 | 102 kB to 68 |
| Six replicas, 130 a second | 1.25, 1.22 | 0.92, 0.99 | Records 5,240 to 4,380 | 248 kB to 219 |
| The rush with full onions, above dust | | 0.92, 0.96, 1.00 | Records 2,430 to 2,420 | 25.6 kB to 24.0 |
| The hub pays through the API | 0.93, 0.92, 0.96 | | To disk 38.3 kB to 23.1 | |
| It makes an invoice and is paid | 1.05, 0.90, 0.93 | | To disk 20.7 kB to 21.5 | |

The outside run that gave 0.81 failed its limit, with a p99 of 2,013 ms against 2,000, while the host's flushes took 15 ms. As it ships, the hub's median on six replicas fell from 330 ms to about 250.

    splicelab bench workloads/speed/outside-only.toml --scale 0.2 --load 1.5 --hub-shards 12 --hub-cores 1 --hub-program PROGRAM
    splicelab bench workloads/speed/six-replicas.toml --scale 0.1 --hub-cores 2 --hub-program PROGRAM
    go test ./internal/lab/interop -run Compare/own -v -phones 4 -onions full -measure 8s -loads 512

The rush was cut to 22 s at its peak with no splice, and had `--scale 0.06 --load 2.5 --hub-shards 6 --hub-cores 1 --full-onions --above-dust`.

## Where an outside payment went

A counter on each kind of key showed that most of its stored bytes were not needed.

| Stored | Share | Now |
| --- | --- | --- |
| Routing peers' backups | 26% | Still stored. The lab's peers send one with each commitment, up to their quota for a block |
| Incoming onions | 17% | A phone's is 266 bytes |
| A part's onion, in the mail and again with its HTLC | 22% | Neither |
| Letters with unsigned preimages, from each shard to each routing peer at each block | 10% | Only for payers that are away or slow |
| The relay, signatures, revocations and the rest | 25% | The same |

The first and fourth rows follow blocks, which the lab mines every 3 s. On the main network they were smaller, so some of the gain above is the lab's.

## Each change

| Change | Its own gain | Its cost |
| --- | --- | --- |
| The mesh's buffers come from one pool. A link kept six, and each burst grew the rest from nothing | A row of 1.9% of an outside payment, and of 4.4% of the hub's own. That was new since 0.5.0 | None |
| A payer stores a seed, and builds an onion again for a new leader | 2.7 kB on each replica, which is the fall from 38 kB to 23 | If the peer reconnects before the payment's shard answers, the try fails and may be repeated |
| A routing peer's backup is sealed once for a write, from parts that are encoded once | Its row fell from about 6.5% to 4%, before the cache was mended | None. The backup now precedes the signature that needs it |
| A connected payer gets 5 s to sign before its preimage is backed up | Its letters took 3% to write and read, and are now under 1% | That preimage is backed up 5 s later. But payments in flight no longer push out those of absent payers |
| A phone gives its trampoline a [local onion](../docs/internals/protocol.md#local-onions) | Two of the hub's four key exchanges, and 1,100 bytes. Not timed alone | The hub learns that the phone is the payer, as with any short onion |
| Long key streams come from the AEAD's vector code, and the last hop decrypts only its frame | 3.3 us to 1.3 for a stream. The last hop allocates 0.2 kB, not 1.5 | Two more allocations for a forward |
| An invoice's checksum by table | A row of 2.1 to 2.6% through the API | 90 lines in place of a library call |
| CBOR is encoded in a pooled buffer | With the mended cache, 83 kB to 68 allocated for an outside payment | None |

**Wrong guesses.** The cache of a backup's parts never filled at first, because the CBOR library calls `MarshalCBOR` on a copy. And we expected the hub's own payment to
lose an eighth of its CPU with 40% of its bytes. All the changes together took 6%.

For the payer's onion there was a simpler design: store nothing, and let every HTLC that must be sent again fail and be retried. It was not built, since a phone that is
killed just after signing would fail its payment each time. It remains as the fallback.

## The floors

These are estimates, from counts and the primitives' costs in [near the limit](near-the-limit.md).

**An outside payment** has a forward's floor of 150 us. It adds two multiplications to peel or build, about 25 us with AVX2, and up to two more commitments, since a standard peer does not linger. That is about 250 us.
The profile is now flat: the curve has 17%, the log and the mesh 13%, routing peers that dial the wrong machine 4.5%, and nothing else that is special to it over 4%.

**A full onion** adds to a forward the same two multiplications, which were 5.4% with IFMA, and 1.8% for its cipher and MAC. Mailing it is about 2%. Its one stored copy is 57% of the record, and
[cannot go](onions.md) without failing payments at a failover.

**Six replicas** at 130 a second are mostly not paying for payments. With full rests the hub used 0.65 cores at 13 a second, and 1.17 at 130. So about 0.6 cores go to heartbeats, pulses, reports and the lab's delay
between zones, on 30 links. That alone is half of what 0.5.0 used, and is the price of a failover in 0.3 s.

We built [spare followers](spare-followers.patch): the two that a majority does not need get their records at the next tick. It gave 8,799 us against 8,998, and 120 kB written against 142, in one run each.
A commit would then wait for three particular machines, and a spare heir could not take over, so it was dropped. Under load every link is written in every turn anyway.

**The API** has about 30% in HTTP/2 and Connect, 6% in the invoice's signature, and 10% in the audit record of a payment. With those fixed, 0.6 would need the rest to fall to a quarter.

## Costed and not built

| Idea | At most | Why not |
| --- | --- | --- |
| One row for all the letters of a step, in place of one for each link | 5 us of 400 | All of the mail's own code is 2 us at full size. Moves and overrides both rest on its rows |
| Invoices wait 3 ms to share the curve's lanes | 4% | Two clients that each wait for their answers would be held to about 300 a second |
| A hub makes an invoice on a shard that the same machine leads | 4% | A client of one machine would put all invoices there |
| The hub's own payments use short onions | 1,100 bytes on a socket | It is a setting already, and tells the payee more |
