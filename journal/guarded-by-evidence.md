# `guarded` needs evidence

## The problem

`guardStatus` ended in `guarded` unless a listed fault said no. A model that tested the tower found four ways to lose money under that word (sentry-1, 3, 4 and 7), and each was a fault that nobody had listed.

## The rule

The channel now lists what it is owed, and works the status out from its present state whenever it is asked (`channel/towerguard.go`). The client only records what the tower has acknowledged.
So there is no Step in which a payment is settled and the status is old. [The internals](../docs/internals/tower.md#using-one) have the list.

The test plays lives step by step, stops the phone after each step at which it says `guarded`, and lets the hub publish an old or a new commitment. On 0.6.0 its first ten lives fail at 40 of their 77 stops.
Most of those are the seconds before an upload, which the manual had excused.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Secrets after a spending | Not owed, since those commitments leave the phone more than it has | Owing every secret. Each payment out would cost an upload, or a minute of `awaits_tower` |
| A close before the enrolment | Keep every commitment for 4,032 blocks, within a bound | Reading blocks again at an enrolment. Any token could then send the tower back, and a pruned node would stall it |
| A reported close that no server proves | Fail payments only if the tower knows the funding's script | Failing them on any report. A tower can guess an outpoint, so it could stop a wallet alone |
| A guarded phone whose close the tower could not follow up | It closes, and leaves the tower a claim with a coin. If it cannot, it is not guarded | Leaving the close to the payer. The money would rest on the tower for as long as the payer liked, a phone with a reserve would never close, and no sponsor would be asked |

The rejected ones were weighed on paper, and not built.
