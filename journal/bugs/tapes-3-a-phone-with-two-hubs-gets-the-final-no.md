# tapes-3: a phone with two hubs got the final `no_route` while the hub that it needed was offline

Found by the model that tested the clients and recorded their calls, on the real programs.

**How it showed.** The key could never pay. It also happened just after a start, when the right hub was 0.2 s further away.

**Cause.** An offline hub counted only if the online channels lacked the funds. The wait after a start ended with the first channel that was online.

**Fix.** `errHubAway` speaks whenever an offline hub could carry the payment, also to blinded paths, and a retryable failure outranks a final one. After a start a payment waits for every dialled hub that holds our money, unless its hints begin at one that is online and can pay.

**Test.** `TestAHubThatIsOfflineOutranksAnothersNoRoute`, `TestAPaymentAfterAStartWaitsForTheSlowerHub` and [the script](scripts/tapes-3.py).

**Cost.** A wallet with money at a hub that stays down gets `peer_offline` for a payee that nobody can reach. Its trampoline payments in the first 5 s of a run wait out those seconds.
