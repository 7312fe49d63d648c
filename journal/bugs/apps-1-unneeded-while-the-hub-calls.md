# apps-1: `WaitUnneeded` returns while the hub's roll call is unread

**Found by** the model that tested apps and held a record to the promises.

**How it showed.** A woken wallet missed every settlement.

**Cause.** The channel was `online` from before the sleep, and was read while the shard held its messages.

**Fix.** The 2 s begin once the peer has been heard after the call began, and the shard has taken that.

**Tests.** `TestAPhoneIsNotUnneededUntilItHasHeardItsHub`.

**A second fix.** That test failed once on a loaded host: the frozen hub's last words were read after the call began, and passed for new ones. Input that has waited in the socket through a sleep does the same.
Only the pong to a ping of that call counts (`peer/ping.go`), which is known by its size. Counting pongs was not chosen: a peer that drops one would never be heard again.
`TestOnlyTheAnswerToALaterPingShowsThatAPeerHasRun` fails without it. The tests' `Freeze` also waits until the process has stopped, which takes a moment after the signal.
