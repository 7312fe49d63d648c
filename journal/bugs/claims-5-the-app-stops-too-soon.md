# claims-5: a wait let the app stop before its claim or penalty was sent

This also ends servers-1. They were found by the models that tested claims and chain servers.

**How it showed.** An app that ran `Start`, `WaitUnneeded` and `Close` every few hours lost a settled payment of 400,000 sat, and never punished a revoked commitment. In servers-1, `WaitCurrent` returned on the word of a quick
lying server, 14 days in a row, before the honest one had finished its search.

**Cause.** `WaitUnneeded` returned for any channel that was on chain, even in the middle of a catch-up, and the JSON-RPC client's `Close` dropped its outbox. `WaitCurrent` asked only that the node could see, for which one server is enough.

**Fix.** All three last waits follow the node's [open duties](../open-duties.md). `WaitUnneeded` also follows `needed` on a channel that is force-closing. `Close` sends what is queued, for up to 5 s.
Each transaction now goes to the fallbacks too, since the server in use may not relay it.

**Tests.** `TestNoWaitEndsBeforeAPenaltyIsSent` and `TestAPhoneIsNeededUntilItsClaimIsSent` run a real hub. `TestARunLastsUntilTheHonestServerHasBeenHeard` tries four latencies beside a server that hides and one that stalls.
`TestCloseSendsWhatIsStillToBeBroadcast` and `TestEveryServerIsGivenATransaction` are in package `chain`.

**Cost.** Runs are longer, and `Leave` now waits for its deadline when there is no network. Nothing stored changes.

**Not done.** The report of servers-1 also suggests a warning about a server that has not been heard for days. There is none.
