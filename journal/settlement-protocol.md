# The settlement protocol

## Why an extension

Core Lightning can already batch standard splices, so that was measured first, at a 100 ms round trip:

| Channels in the transaction | 1 | 2 | 5 | 10 |
| --- | --- | --- | --- | --- |
| Pause | 0.86 s | 2.0 s | 8.1 s | 26 s |

Speed would not save it: BOLT 2 caps a transaction at 252 inputs, moves one of them per turn, and keeps every channel paused
until the slowest signer is done. So we speak the standard to everyone, and an extension between our own nodes.

## Decided on models, before the code

**When to go quiet.** The first draft drained before `stfu`, as BOLT 2 does, and we guessed three round trips. A simulation
of a channel with 50 payments a second gave about seven: 2.1 to 2.9 s at 300 ms, over the promise. Going quiet at once and
draining afterwards gave 0.9 to 1.2 s. Four simpler definitions of "drained" each closed an honest channel in an exhaustive
model. Waiting for every revocation was safe, but reached 1.9 s at 400 ms.

**When to sign inputs.** If members sign straight after the commitment, one straggler leaves 299 channels signing for a
transaction that can never be completed. Having the hub ask costs a round trip, outside the pause, and makes any dropout
before it free.

**What the model and its review caught.** An abort after `tx_signatures` erased a candidate that could still confirm, and
so did a second attempt on one txid. Penalty history was pruned too early, twice. A lost death announcement closed an
honest channel, and so did an abort that crossed the next attempt. One output could be shown to two channels.

**Foreign inputs.** `prevtx` for every input is megabytes per phone. Asking the member's own chain source trusts nothing new.
Taproot fundings would need neither, and were not tried because Core Lightning lacks them.

## Changed while writing the code

**No turns inside the pause.** The design kept BOLT 2's turns in step 4, with a way to adopt the draft by its hash. But the
member has acknowledged the whole transaction by then, so a turn can only say "yes". `attempt_start` is `stfu`, the proposal and
`tx_complete` in one, and `attempt_quiet` the same coming back. That is one round trip less in the pause. The model has a
switch for it, and its search is still exhaustive and clean: 1,726,861 states with honest sides, 136,736 with a lying hub and
246,111 with a lying member.

**The draft is the bare transaction.** The design sent each foreign input's amount and script. The member must not believe
them, and `gettxout` returns both. Without them, 300 splice-ins come to 300 x (2 x 41 + 43 + 31) = 46,800 bytes, which fits one
message. With them it is over 70,000, and would need chunks and reassembly.

**Members are not sent the complete transaction.** It is about 140 kB, three times per settlement with two bumps, to a phone
that may be on a metered link, and the hub would store it once per shard on three replicas just to pass it on. A member gains no
safety from it: it holds a commitment on every funding that can confirm, and a hub that wants to withhold the
transaction can do so either way. They get its txid. What is lost is a second party that could rebroadcast.

**The quote is a rate.** A fixed fee has to be named before the hub knows how many coins the member needs. The rate times the
member's own weight is just as fixed once it has answered, and charges eight inputs more than one.

**The hub does not store a member's request.** Only a connected member can answer a roll call, and it stores the request
anyway, so it repeats it on each connection. Two stored copies could disagree. The price is a muster: the coordinator asks
the shards who is waiting, 300 ms after the order so that a request made just before it has arrived. This was wrong for phones, which are seldom connected:
[sleeping members](sleeping-members.md) reverses it.

**An objection to a draft is not a dropout.** As first written, a member that refused a draft was left out. But when one member
double-spends, it is the other 299 who see a spent input and refuse. Now the hub looks at the inputs again, drops whoever is
at fault, and drops an objector only after three objections that its own chain does not confirm. Caught by reading, not by a test.

**A split keeps the roll call.** Sending half the members to a new settlement does not work after step 5, because a channel
with a signed candidate may join no other. The two halves share the roll number and get different hub coins. To a member it is
one more round.

**Every round has its own txid,** through the sequence of the hub's first input. A member refuses a txid that it holds, and a
round can otherwise repeat an earlier transaction exactly: the same members at the same rate, after an objection.

**Patience is measured from the last report.** A fixed time-out per step drops honest members whenever the hub itself is the
slow one. A step now ends 3 s after the last member that did report, and after 12 s at most.

## Not tried

Letting the members who have signed keep their candidate for a late one, instead of a new round. Overlapping the next draft with
the wait for stragglers.

## Found by running it

**A failover looked like nine dropouts.** Killing one hub machine 350 to 650 ms after the order left 9 of 24 well-behaved members out,
because their shards had new leaders and no connections yet. They would have waited an hour for our fault. A refusal from a shard that is
under 10 s old now says so, and the coordinator waits 2 s and calls the roll again, up to three times. Waiting whenever a member is offline
was rejected: with 300 phones, nearly every round would wait. That too has since given way to [waking them](sleeping-members.md).
