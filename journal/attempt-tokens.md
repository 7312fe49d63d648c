# Attempt tokens

**Problem.** Once a caller has been told that a key failed, no earlier call with that key may take effect. The node worked out which
came first by [dating each call](bugs/payments-4-held-call-pays-after-a-failure.md). That cannot cover a request that is still in the network,
or one that a short freeze hides: a retry and a delayed call have the same bytes. Only the caller knows which it sent.

| Option | Result |
| --- | --- |
| A required attempt number, with the dating deleted | Tried in a review. All eight released retry patterns failed, since no released program sends a number |
| An optional token, with the dating kept for calls that have none | Chosen |

**Design.** The token names the count of refusals that the owning group already stores. It is opaque, because that count leaps to the
time and is forgotten after 30 days. A call with a token begins work only if the count matches. A successful payment stores nothing
more. The event of a failed one stores the count, in 5 bytes.

**A stale token is itself a counted refusal.** The first plan left it uncounted, so that a delayed call could not spoil the token of a
real retry. But then a caller whose previous call had timed out with the current token could hear `stale_attempt`, pay another way,
and have that previous call succeed too. A spoiled token costs only another try.

**The CLI and `phone`** cannot always know the last token: a command is a new process, and an app may have restarted. They send the last
one that they heard, or `first`. On `stale_attempt` they repeat the call with the new token only if the missed refusal is surely older than
their own call, which they tell from `refused_ago` without comparing clocks. Always repeating would have let a hedged command pay after
its twin had reported a failure. In doubt they answer `unavailable`, so that existing programs meet no new code.
The price is a second round trip and one small record for a retry from a new process.

**Tests.** `TestACallFromBeforeARefusalDoesNothingHoweverLateItArrives` covers each keyed method that moves money. In the simulator, half
of the calls that are held up now arrive only after the failure, with a token. Both fail if the node ignores the token.

**What is left.** A program that sends no token has the dating, with its gap. The API's manual says so.
