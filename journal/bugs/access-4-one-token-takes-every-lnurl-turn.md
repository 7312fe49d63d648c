# access-4, suspects-32: one silent server stops all payments to Lightning addresses

**Found by** the models that tested access and followed up leads. A lesser token's calls to a silent server took all 64 turns. Also, status 429 with LUD-06's error body was final.

**Cause.** There was one queue for the machine, and the body was read before the status.

**Fix.** Each host has a share of its caller's turns, each lesser token a share of those of all lesser tokens, and a quarter is the admin's alone (`lnurl/turns.go`). The status comes first.

**Cost.** One host gets at most 32 requests at once, and 16 from a named token.

**Test.** `TestNoHostOrTokenTakesEveryTurn`, `TestABusyServerIsRetriedWhateverItsBodySays`.
