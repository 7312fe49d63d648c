# tapes-5: a payment to an offer at the payer's own hub falls back to that hub's trampoline, and costs nine times as much

**Open.** Found by the model that tested the clients and recorded their calls, on the real programs. Its script is `internal/lab/openbugs/scripts/testdata/tapes-5.py`, which `TestOpenBugScripts/tapes-5` plays.

**Rank 3,** a wrong charge. It takes plain use: a payee that is slow to wake. The fee stays within the payer's limit.

**Steps.** Two phones share a hub. One pays the other's offer of 100,000 sat. The payee's app is stopped just after it has given the invoice, and runs again 25 s later.

**Promise.** F2: the hub charges 1 sat plus 100 ppm for that forward. payments.md has the trampoline price only for "a node beyond its hub". F5 and internals/payments.md: the hub holds a payment for 20 s, and "waits once".

**Got.** The forward fails after 20 s. The phone at once sends the payment to the same hub as a trampoline, which uses the same channel, holds it again and raises a second wake. The payer is charged 102,000 msat where the forward costs 11,000, in 2 runs of 2. A BOLT 11 invoice in the same scene is retried, and pays 11,000 (the control).
If the payee stays away, the call takes two holds (47 s at a round trip of 0.8 s). A payee with no room was also tried twice. By the code any failure in the path does it, such as a pause for a splice.

**Cause.** `Payer.PlanBlinded` (`internal/protocol/payer/blinded.go`) adds a trampoline way for every hub, also one at which all the paths begin. `nearbyFor` (`internal/protocol/payments/multipart.go`) leaves such a hub out for hints: "That hub would use the same channel, at its higher price." Every failure in a blinded path reads as `NoLiquidity`, which removes the direct way and leaves only the trampoline.

**Lead for a fix.** Leave out the trampoline of a hub at which every path begins. That also closes the way by which a phone hears `paused` or `peer_offline` from inside a blinded path, which I saw once.
