# One onion for a forward, and nothing of an unsigned offer

## The problem

After [the first deltas](what-a-channel-stores.md) a count by key showed the outgoing HTLC as the largest record of a payment on `saturate.toml`: 375 of 1,116 bytes.
Of those, 268 were the onion and 32 the shared secret, and both follow from the incoming onion, which is stored anyway. It was also written whole when it was offered,
though a restart takes back what is not signed.

We had ruled this out, because "one channel's recovery would wait for another shard". That guess was wrong. **No signature covers an onion,** so a channel can always
go on without it.

## Who needs the outgoing onion

| After a failover | Needs | Gets it |
| --- | --- | --- |
| The peer never got our signature, so the HTLC is sent again | The onion | By a *recall*, asked for at load |
| A parked payment is released | The onion | The same. It stays parked until then, within its time |
| The forward fails | The secret, to encrypt the failure | It sends the failure *unsealed*, and the incoming shard encrypts it |
| The forward is paid | Nothing | |

| Option, for the first row | Verdict |
| --- | --- |
| Store it | What we had: 268 bytes, or 1,368 with a full onion |
| Recall when the peer asks, and hold the channel until it comes | The fewest recalls, but a state in which a channel is connected and must not speak, for as long as another shard is down. Not built |
| Never recall, and always send an onion of zeros | The simplest. A payment that was signed to a phone as it fell asleep would fail at any failover. Not built |
| Leave the offer's letter unacknowledged until the peer has the HTLC | The repeat brings the onion. But acknowledgements are one number, so one sleeping phone would hold up a whole link. Not built |
| **Recall at load, and send zeros if the peer is back first** | Chosen. A peer needs a handshake and several round trips, and the recall two records |

The peer answers zeros with `update_fail_malformed_htlc`, which carries their hash. That is a constant, so any leader knows it without a record, and tells the payer `peer_offline`.

`rush.toml` for 45 s without splices, at `--scale 0.15 --load 1.2` on nine shards, with one machine killed and later all three, one run each:

| | Before (bc540c6) | After (85d8700) |
| --- | --- | --- |
| Recalls counted | | 144 |
| HTLCs sent again with zeros | | 1 |
| Payments retried, of 68,000. All succeeded | 22,391 | 14,039 |
| Converged after one kill; after all | 3.5 s; 4.7 s | 1.4 s; 4.5 s |
| p99 of the payments that were disturbed | 4.8 s | 4.9 s |

The later build has other changes too, so the gains are not this one's. It shows no cost.

## Why a forward still happens once

1. **The incoming HTLC is answered only by the end of its forward, or by its own channel's close.** So its onion is in the store whenever the answer can still matter. If it is
   over, a recall gets no reply, and an unsealed failure only tells its channel that the forward has ended.
2. **From the record that takes an offer out of the mail to the record that mails its end, the outgoing shard stores its origin in exactly one place:** a parked payment, an
   unsigned offer or an HTLC. Each move between them is within one record.
3. **A recall makes no offer and ends none.** It fills a field in memory, so it may be lost, late or repeated.
4. **An unsealed failure is a resolution.** It is mailed in the same record as one would be, on the same link, and takes effect in the record that takes it out of the mail.
5. **Zeros are sent only for an HTLC that the peer says it has not got,** with the same amount, hash and expiry, so the commitment is the same. It ends like any other HTLC. A peer that
   lies, and kept the real onion, can settle it, and that pays the incoming one.

A forward of format 4 keeps its old origin and its onion, since its incoming HTLC may have dropped its own. An offer that is passed on by its channel's place in the chain, and the
answer to a recall, hold an onion while they are in the mail.

## What no signature covers

| Update | Stored before it is signed |
| --- | --- |
| The peer's addition, failure or fee; our fee | Nothing |
| The peer's settlement | The preimage, which it can use on chain whatever it signs |
| Our addition | **Only the origin,** about 18 bytes. No amount, hash, expiry, onion or place in the log |
| Our removal | The outcome that we were given, and 2 bytes for its place, so that signing rewrites nothing |

**Less than that is not safe.** Take two histories of the outgoing shard. In one, the offer's letter was taken and the HTLC waits for a signature. In the other it was taken and
refused, and the refusal has been delivered. If nothing is stored for the first, the disk names the HTLC in neither. But in the first the incoming HTLC must be failed now, or it sits until it
closes the payer's channel, and the shard does not know its name. So either something is stored, or the letter is not taken, or the *other* shard must find out. A removal is the same,
with a preimage to lose.

- Not taking the letter stops all those behind it for a round trip to the phone, or for as long as it sleeps. Taking the others and listing the exceptions is the same note in another
  place. It does not help when both channels are on one shard, where there is no letter.
- For the other shard to find out, each new leader would list its forwards to every shard, and each would peel all that it has in flight and fail whatever is not listed. That fails an
  incoming HTLC on the *absence* of a record, where one mistake pays the payee and refunds the payer. And it saves no byte on an offer that gets signed, compared with writing it whole at once.

The note is not free. An offer that waits is written twice, and the origin with it:

| For a payment | Rush | Saturate |
| --- | --- | --- |
| Offers that wait for a signature, so keys more | 0.27 | 0.85 |
| Bytes for those, computed | 7 | 22 |

Writing it whole at once, as bc540c6 did, is that much cheaper. We chose the note because the rule is then simple, and what a restart does not use is not on the disk.

## What it gains

Bytes a payment with `--hub-shards 3`, by a counter on each kind of key.

| | Rush, before | After | Saturate, before | After |
| --- | --- | --- | --- | --- |
| The outgoing HTLC | 375 | 78 | 375 | 90 |
| Parked payments | 18 | 4 | 0 | 0 |

Storing no onion at all would save 268 more. It is sound in the same way: the letter's stub would become a refusal, and an HTLC that was not yet forwarded would be failed. But then every
failover fails all parked payments and all that are between a signature and the mail, and the rush would still be at 1,370. Not built.
