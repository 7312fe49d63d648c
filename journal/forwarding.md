# Forwarding between shards

## The problem

A payment comes in on one shard and goes out on another. They are separate Raft groups, so no record
covers both, either can lose its leader at any moment, and messages between them can be lost or
repeated. Offering the outgoing HTLC twice pays twice. Failing the incoming one while the outgoing one
can still succeed loses its amount. Forgetting a preimage loses it too. LDK and eclair have each had
bugs of these kinds (hazards 32, 34 and 47).

## Options

Only the last was built. The first two were set aside on paper, so there are no figures for them.

1. **A record per circuit on both shards, with a watermark.** This was the first design. The incoming
   shard stores where it sent each HTLC and repeats the request until it has an answer. The outgoing
   shard stores every answer, refusals too, until the incoming shard's watermark passes it. That is a
   retry loop, a table of answers and a collector for forwards alone. Our own payments, invoice parts
   and settlement steps cross shards too, and each would need the same again. A watermark over answers
   also stops at the oldest unanswered HTLC, so one held payment keeps every later answer on disk.
2. **Repeat without storing, and look for the HTLC on the outgoing channel.** A refusal leaves no trace,
   so a late repeat of a request that was refused during a pause can succeed after the incoming HTLC has
   been failed. It is not safe.
3. **Numbered letters between each pair of groups** (`internal/mail`). The sender stores a letter in the
   record that causes it. The receiver stores one number, the next that it expects, in the record that
   holds the letter's effects. The request and the answer are separate letters, each deleted once it has
   been *delivered*, so a held payment holds nothing back.

With the third, the router has no retries and no time-outs between shards, and no record per circuit.
The way back (incoming channel, HTLC id, onion secret) is 49 bytes stored with the outgoing HTLC, which
the channel has to store anyway.

What it costs:

- The onion is written once more. The request is a letter of 1,509 bytes, of which 1,366 are the onion,
  and a preimage's letter is 86. Storing a reference and peeling again after a failover would save most of
  that; it came later, in [what a forward costs between shards](letters.md).
- Letters to one shard wait in one line. Past 8,192 of them, new payments for that shard are refused as
  retryable. Answers are never refused. That bound is reasoned (about 12 MB a pair), not tuned.
- A letter can wait out an outage, so the height is checked again when it arrives. Otherwise the outgoing
  channel could be given an HTLC that has expired, and close.

## Acknowledgements must not cost flushes

A forward needs three records in any case: the request, its handling, and the handling of the answer.
Deleting an acknowledged letter is a write as well. These are counts for 1,000 round trips between two
groups on `grouptest`'s clock, with `ackDelay` and `pruneDelay` set to zero or left as they are:

| Acknowledge | Delete | Records, one trip each 500 ms | Messages | Records, one each 10 ms | Messages |
| --- | --- | --- | --- | --- | --- |
| at once | at once | 4,000 | 3,000 | 4,000 | 3,000 |
| with the next letter, or after 100 ms | at once | 4,000 | 3,000 | 3,001 | 2,001 |
| with the next letter, or after 100 ms | with the next record that mail causes, or after 2 s | 3,001 | 3,000 | 3,001 | 2,001 |

The plan was the second row, and it helps only a busy pair. With many shards most pairs are quiet, since
the pairs grow as the square. So deletion waits too. A crash in that time repeats letters that the
receiver's number then filters out.

## Finding a loss

The obvious timer repeats everything unacknowledged, which sends megabytes to a shard whose only trouble
is a slow disk. Instead the sender polls every 250 ms with a packet that repeats no letters, and goes back
only when the receiver reports a gap. A new leader reports one on every link as it starts. At most 4 MiB is
in flight to one group.

The first version restarted the poll timer whenever anything was acknowledged, as TCP does. A test that
lost the second of two letters failed its 250 ms bound, because the late acknowledgement of the first letter
restarted the timer. So an acknowledgement moves it no further than to the last letter's own deadline.
Between shards both now wait longer: see [cache-misses.md](cache-misses.md#mail).

## Telling a payer why

BOLT 4 has one code, `temporary_channel_failure`, for a pause, a full channel and a lack of funds. A wallet
would wait differently for a 2 s pause and for a sleeping phone. A failure may end in a TLV stream, so an odd
record (41001) names the cause, and other implementations skip it. A lack of funds gets no cause. The optional
`channel_update` is left empty: it would cost a signature for each refusal, just when the hub is busiest.

## One hash, two keys

Answering a second idempotency key with the first one's success would tell two callers that each had paid,
when money moved once. So that is a conflict. After a failure another key may try, since that is how a user
raises a fee limit. The first key's final failure is kept, so that a late repeat of it cannot pay.

## The tests can fail

`TestHazard34ExactlyOnce` runs real routers on four shards and four phones, with a quarter of the messages
lost, pauses, and crashes that keep a random prefix of the unflushed records. It then adds up every HTLC.
Each of these was broken on purpose:

| Fault | Caught by, among others |
| --- | --- |
| A letter is not stored | `TestHazard32PreimageOutlivesBothShards`, `TestHazard34ExactlyOnce` |
| The receiver's number is not in the record with the effects | `TestExactlyOnceInOrderDespiteFaults`, `TestHazard34ExactlyOnce` |
| A gap is ignored | the same two |
| The payment secret is not checked | `TestHazard49PreimageGoesOnlyToAProperPayment` |
| Parts of a payment are not stored | `TestHazard32PartsAreClaimedTogetherOverTwoRestarts` |
| The height is not checked again on arrival | `TestHazard50ForwardThatWaitedTooLongIsNotOffered` |

## Any channel of the payee

An invoice failed with the channel in its hint, though the payee had another with room for 982,000 sat. A forward now tries the hinted channel, and then the peer's other open ones. For an archived
channel, its last view names the peer. A peer with one channel pays nothing for this.

The hard part is a stale disk. A forward that was waiting on the copy may since have gone by any of those channels. Our own payments are doubted by one channel after another, but that is too slow here: a channel
that has proved stale keeps the forward until it expires, while the preimage shows in the other's close. So all of them doubt it at once, and it fails only when the last has ruled it out.
With either half removed, `TestARestoredHubRefundsNoForwardThatMayHaveGoneByAnotherChannel` fails. A channel that is younger than the copy cannot take part. That matters only if it opened within
the seconds that the forward waited.
