# Many payouts in one splice

In 0.3.0 a channel had one unfinished request at each end. With hourly settlements, a merchant could make one payout an hour, and paid 171 vB for each.

## Options

| Option | What it needs | Verdict |
| --- | --- | --- |
| One request with a list of outputs | A new call. The merchant must collect its payouts itself, and they share one key, status and fee limit | Not built |
| Several requests on the wire | A list in `splice_request`, `roll_call` and every stored candidate, and a queue for each member at the hub. Hubs of 0.3.0 gain nothing | Not built |
| A queue at the member, behind the one request that the hub knows | Only a higher limit on the outputs of `roll_answer` | Chosen |

The hub never compared a member's answer with its request. It checks that the answer pays its fee and that the balance allows it. So the member can add outputs
when the roll is called, and even a hub of 0.3.0 takes two. Ten payouts to P2WPKH weigh 450 vB, where ten splices weighed 1,710.

A payout that joins takes the id of the request. Candidates name the request that they carry out by that id, so the existing rules for status, cancelling, bumps, death and
stale backups apply to each payout with no second state machine. The batch is chosen again only at a roll call, which a channel with any candidate refuses.

## What a plain queue would have got wrong

- The first payout pays for moving the channel. With a tight fee limit it would have held up the rest for 144 blocks, so another takes its place.
- The hub refuses an answer that leaves the channel below its least size, which the member does not know. The member then offers one output fewer next time.
- A settlement holds 65 kB without witnesses, which 80 members with 16 taproot outputs fill. The hub fits ordinary members first.

## Left out

Payouts do not share a splice with a splice-in or a purchase, and standard splices still carry one. Each output is a round trip inside their 2 s pause.
