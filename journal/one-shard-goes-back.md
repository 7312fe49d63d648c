# When one shard goes back

## The problem

Shards drop a letter once it is acknowledged. An override can take the receiver back to before that letter while the sender loses nothing, and then neither owes the other a word.
That lost forwards in both directions ([override-1](bugs/override-1-the-payees-shard-forgets-a-forward.md), [override-2](bugs/override-2-the-payers-shard-forgets-a-preimage.md)),
and relays ([relay-1](bugs/relay-1-a-restored-hub-loses-a-settled-relay.md), [relay-5](bugs/relay-5-the-parts-of-a-lost-relay-are-not-booked.md)).

## The model

The overridden shard announces itself, and each other shard repeats the letters that still matter. Both kinds can be repeated without harm.

**Offers** follow from the stored onions, so nothing more is stored for them. A repeat is doubtful: it is never sent to the peer. It must never fail a forward that may still be paid, so it
waits a Step for any first offer to go ahead of it, and an unknown channel is no refusal. The overridden shard repeats its own offers too, since it may have lost their failures. For an unknown short channel id, the payer's shard matches the HTLC with the claims that are found on chain.
Matching every unanswered HTLC that way would be simpler, but would never end an unpaid forward, and one part of a payment could take another's claim.

The first version left a repeat to the payee's known channels, and lost forwards in three ways.

| Cause | Cure |
| --- | --- |
| It compared origins as bytes, and formats 4 and 5 stored other bytes, so it failed forwards that were still carried | Compare what they say |
| Non-strict forwarding had taken a younger channel. The named one was confirmed as current, and failed the forward | The shard doubts it as it does a first payment, which also goes by a channel that the disk lacks |
| An unknown alias led to the peer with the zero id, which holds the closes of unknown peers. They refused the forward | That id is no peer |

The last two also applied to an offer that was still in the mail, so every doubtful forward of such a shard now takes this one path.

An acknowledgement waits for a second, so a sender whose leader outlived the override still had the last offers, and they were taken for new ones. An overridden group now reads
no letter until its sender has heard of the override, and the sender then marks its waiting offers, as a new leader does.

**Preimages** follow from nothing, so they must be kept. The last two of these options were built.

| Option | Why not |
| --- | --- |
| Keep every forward's preimage until its expiry | A stored record for each payment, for days |
| Keep it until the payer has signed | A third letter and two more writes for each payment |
| **Ask the payee again** | It serves only a spliced payee, and only for an offer that the payer's shard repeats |
| **Keep it only if the payer is away, or the payee cannot be asked** | It costs a usual payment nothing, and serves every payee |

## What is left

A payer that seems present gets no second copy until a block finds it away, or a whole block has passed without its signature. So unless a spliced payee answers, the hub still loses a forward whose payer never got the preimage, or withholds its signature, if two of that shard's three disks are lost just then.
Only the first two options close that gap. While blocks are seconds apart, a payer in the foreground gets 12 of them, since [copying sooner quadrupled the records](admission.md#holding-off).

## The books

A forward changes two channels' balances and one hourly total, often on two shards. If one of them went back, the export did not add up. merge-1, relay-5 and override-6 were scenes of that one fault.

**The model** is a clearing account (`htlcswitch/clearing.go`). Every letter with a preimage has a *voucher*, which says what its sender has paid or booked. The sending slot subtracts that from a stored sum, and the receiving slot adds it.
The sums cancel over the hub, unless an override has taken back one side. The export enters what is left as an `unknown` row. That row comes from the sums alone, so a balance that changes with no entry still shows as a difference.

| Problem | Answer |
| --- | --- |
| A moved channel keeps what its source then loses | The sums are kept by slot, and move with it. The hourly fees and pruned days stay behind, so they have a sum of their own |
| A gap has no date, and a second override would move it to another period | A voucher names the latest override that its sender knew of. The sums are kept by those eras, and each is dated by the override that ended it |
| After an override a preimage can find its HTLC gone, or a repeat can settle one | The receiver also counts, by the hour, what it has taken in beyond the voucher. A half that is lost and soon made good leaves no row |
| A letter is in the mail while an upgrade is finalized | It has no voucher, and neither side counts it |
| The row could hide a lost letter | A hub that has had no override gets no such row |

| Option not taken | Why not |
| --- | --- |
| Book the difference itself | The export would agree by construction ever after an override, and hide any later fault |
| Book it once, at the override | Forwards that were in flight go on changing it for days |
| Keep a sum for each link, or for each shard | After a move it is wrong by whatever the moved channels carried |
| Book each scene where it is noticed | Each needs its own guard against counting twice, and a forward that has ended leaves nothing to notice |

**Cost.** On a cluster, a forward writes two more small rows, and each Step that forwards writes one more. `BenchmarkForward`, which gives a forward Steps of its own, stores 192 bytes instead of 155 if its shards are made `Replicated`.
It allocates no more, and its time did not change by more than its noise. This was not measured at full size. A lone hub and a phone count nothing.

**Results.** The simulator had two allowances for this fault, and has none now. The corner `lossy-overrides` reconciled after all 60 overrides of 120 seeds, where a quarter used to differ.
A trial build reported any letter that was taken in for another amount than its voucher's without an override. The tests of five packages and 210 seeds had none.

Records that were lost before format 8 was final have no sums, so their difference stays.
