# A splice as one value

**Problem.** A splice was about twenty flags and pointers, in the stored state, its candidates and the session. Nothing said which could be
set together: a candidate had `Standard` or else `Roll`, `Asked` and two flags for death, and a member's `part` carried the hub's `Step`,
`Held` and `Dropped`. Each function found out again which end it was on. Mending the release's faults took `Channel` from 282 methods to 379.

| Option | For | Against |
| --- | --- | --- |
| One enum of phases for every kind | The smallest change | The fields of all kinds still sit side by side, and a standard candidate can be `asked` |
| A type for each phase, as eclair has | Nothing wrong can be written | A bump is negotiated while older candidates are signed, locking or dying, so a splice is not in one phase |
| **A type for each kind; phases as enums, of the splice and of each candidate** | Matches what can overlap | A field that only a later phase uses is still there, as zero |

They were weighed on paper, and only the last was built. The compiler makes each kind implement `spliceState`, and `gochecksumtype` checks the
switches on it.

**The record did not change.** `splicerecord.go` turns the value into format 4's flags and back. A new layout would have needed that same code as
its migration. The conversion runs only when the digest says that something has changed. The test opens 62 records that c30e0fd wrote
in its simulator: every combination of flags that 150 seeds reached with one candidate or none, and some with two. It checks the phases, and that
writing each back loses nothing.

## What did not fit in the value

- **`stfu` and `tx_abort`.** The first guess was that they belong to the standard splice. But a peer may propose one in the middle of a
  settlement, and must get its `tx_abort`; and the echo of an abort comes after the splice is gone. So they are the session's `negotiator`.
- **An unanswered `attempt_start`.** It must be refused even if the member has left the settlement meanwhile, so it is the `memberSession`'s.
- **The request.** It outlasts splices that come to nothing.
- **A member's `accepted` and the hub's progress with a draft** look like phases. They hold only for a connection, and as stored phases they
  would have rewritten the record once more for each draft.

Only the quiescer is a package with no way back to the channel. The other values hold a pointer to it, since a splice needs the commitments, the
purse, the chain and the connection. An interface for that would have listed most of `Channel`. So the compiler checks which state exists,
and not who touches what.

## How we know that it behaves as before

A simulator run has a digest of every record, packet, message and block, and of when each came. The same seeds were run before and after.

| Change | Seeds with the same digest |
| --- | --- |
| The splice, the quiescer and the closing negotiation | 299 of 300 |
| The opening and the resolver | 300 of 300 |

The first comparison had only 184 of 300, with equal traces in the seven that we read. The old code stored an empty list once the last candidate
was dropped, and the new leaves the field out. The table is against the old code made to leave it out too. In the one seed that still differs, a
disconnection fails a bump after the unsigned payments, where it was before them.

Three corners changed on purpose, because the flags allowed what the phases do not:

- A `draft_ack` for a draft that is due to be sent again is ignored. Before, the hub took it and sent the draft anyway.
- A hub whose peer comes back without settlements sends it nothing of them. Before, it could send a `roll_answer`.
- An announced lock goes with the splice, if its last candidate is dropped.

## What it gains

| | Before | After |
| --- | --- | --- |
| Methods of `Channel`: the splice, quiescer and closing negotiation | 345 | 230 |
| The same: the opening and the resolver | 230 | 196, of which 57 are exported |
| Allocations under `channel` for a payment between two test nodes, CBOR aside | 176 | 166 |
| The same with a standard candidate open | 239 | 213 |

Every `Advance` used to allocate a negotiation before it found that it had nothing to negotiate. The test nodes advance more often than a
busy hub does, so the hub gains less. One run each of `rush.toml` at scale 0.15 gave 1,045 and 1,060 us a payment, which is no difference.

Most of the methods that are left are a payment's (updates, fees, prepaid transactions), the chain's deadlines, and small questions.
