# Paying anyone

**The problem.** With three stock lnd nodes in a line beside the hub, a phone could pay none of their invoices. A payment had one HTLC, and could only follow a hint
that began at its own peer. Now all six payments between the phone and those nodes succeed.

## Who finds the route

| Option | Verdict |
| --- | --- |
| The phone keeps a graph | Tens of megabytes to keep current, for an app that runs for seconds at a time |
| The hub computes routes, and the phone builds the onions | No new risk to the hub, but each retry costs a round of commitments with the phone, and retries stop when the app closes |
| Trampoline | Chosen. The price is known beforehand, and the hub retries alone. The hub takes on the risk that the rules below deal with |

Only the last was built. It needs no feature bit, since the price in `init` says that the hub relays.

A payment along a hint keeps its old path with one HTLC, and enters the new state machine only when that has failed. So a payment inside the hub makes as many allocations as before
(4,049 and 4,048 in the test rig, for all three nodes), and a forward stores the same 149 bytes.

## What the hub stores

A relay lives on the shard of its incoming HTLC, so its first preimage and its answer to the phone are one record. Its parts have an origin of their own kind, which channels
treat as a forward's. So deadlines, the limits on strangers and the quotas on public channels apply to them with no further code. The margin of blocks is checked twice: against the node's delta where
the part is admitted, and against the channel's delta and claim window by the code that checks forwards. The payer's shard does not know whether a peer has the window. It learns that from the first refusal.

The payee's details are stored in the relay, although they could be peeled again from the incoming onion. That costs some hundred bytes while the payment lasts, and the relay can end after its incoming channel is gone.

## After a restore

The first plan was to stop each relay, ask all shards for its parts, and fail it once none had any. That loses money in two ways, which were found by reading and then shown by tests:

- **The part's shard has gone back too.** It then truthfully has no part, while the routing peer holds one. So each possible first peer gets a *doubtful offer*, the device that forwards already had. It
  watches for the preimage until the peer has confirmed the channel.
- **The part was paid, and only the relay's shard has lost the news.** No shard carries it any more. So the part's shard keeps the preimage until the incoming HTLC expires, and repeats it when asked. That is 75 bytes for each part, for about five days.

The price is that a failed relay waits for days if a routing peer stays away after a restore. A hub of one machine cannot tell a restart from a restore, so it pays that price at every restart, and does not retry.

One loss remains, as for any forward. If a part was settled off chain in a state that is then lost, nobody gives the preimage again. We had guessed that a spliced routing peer would, but it keeps receipts only for its own invoices.

## Mistakes

- Each result began a new round of questions to the shards, and each answer repeated the kept preimages as results. A hub of one machine that crashed between two parts' results never came to rest. A repeated preimage now changes nothing.
- With its routing peers offline for over 10 s, the hub answered `no_route`, which is final for an idempotency key. Too little room in its own channels is now retryable.
- The simulator's hub exported wrong books in 5 of 900 seeds. The seed that we traced was no fault of the relay's: the export left out a row that a former leader had dated by a faster clock.

## Can the simulator tell?

Each rule was removed in turn, and the corner `trampoline` was run.

| Removed | Seeds that failed |
| --- | --- |
| The budget is the incoming HTLC less our fee | 2 of 45 |
| Parts deliver no more than is due | 19 of 45 |
| Parts stay within the budget | 14 of 45 |
| Parts leave the CLTV delta | 8 of 45 |
| Parts leave the claim window | 8 of 60 |
| A part is stored with its offer | 48 of 60 |
| Time does not end a part | 29 of 45 |
| The first preimage settles at once | 2 of 45 |
| No failure while a part is open | 16 of 45 |
| The books have what was really paid | 37 of 45 |
| A new leader goes on | 14 of 45 |
| A restore puts relays in doubt | 7 of 60 |
| An inherited HTLC starts no part | 21 of 200 |
| The shards are asked for parts | 10 of 45 |
| Preimages of parts are kept | 2 of 45 |
| Routing peers get doubtful offers | 1 of 200 |

The runs of 45 seeds came before the export's fix, so a count may include a seed that failed for that. The first failure of each was the one expected.
The rule for an inherited HTLC at first failed no seed of 45, because the state seldom went back to just before the payer's revocation. Overrides and backups now aim at that moment.
The last rule is still seldom reached, so `TestARestoredHubCollectsForPartsThatOnlyALostStateSent` holds it.
