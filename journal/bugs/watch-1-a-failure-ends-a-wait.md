# watch-1: a passing failure let an app's last wait succeed

This also ends watch-2 to watch-5. The model that attacked the fix of claims-5 found them all.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| watch-1 | `WaitCurrent` succeeded as the network went, with the penalty unsent | A server that had failed was excused, and the node was not blind for 4 s more | Having no independent server's answer, or its verdict on a transaction, is a duty whoever has failed |
| watch-2 | After a sleep, a fallback that was off held the waits for 40 s | A failing job ignored signals | An inspection always heeds them |
| watch-3 | A cheat succeeded when the radio came up half a second late | Any failed inspection excused a fallback | It must fail twice, or hang, while another server answers |
| watch-4 | A cheat succeeded on an app that was suspended | The socket that had closed in the sleep counted as the honest server's failure | A connection from before a sleep counts for nothing, and one lost connection excuses no server |
| watch-5 | A restore downloaded the old headers from every server | A server's patience with the others' turns ran out | Waits for old headers spend none |

The common mistake was to take one failure for evidence against a server.

**Tests.** `TestALostNetworkEndsNoWait`, `TestADeadFallbackIsInspectedAtOnceAfterASleep`, `TestAFailureWithNoNetworkExcusesNoFallback`, `TestOneLostConnectionDoesNotExcuseTheHonestServer` and `TestOldHeadersComeFromOneServer`.
The third also showed that a start with no network waited a whole poll before its next try.

**Cost.** A fallback that is off is asked twice in each run.
