# flakes-12: an old failure makes a node leave a sound chain server for a stalled one

**Found** by `TestAFailureWithNoNetworkExcusesNoFallback`, which timed out once on a busy host. It then passed 360 runs in a row, so the cause was found by reading.

**Cause.** A poll fails just as the network comes back. Before its goroutine runs again, both servers are inspected and found up. The follower then leaves the server that "failed" for the other, which is stalled.
The next inspection changes back, four polls later. Nothing is lost, since the node knows that it is behind, but a phone's wait lasts that much longer.

**Fix.** A failure counts against a server only if its call began after that server last came back (`returnedSince`).

**Test.** `TestAFailureFromBeforeAServerReturnedDoesNotLeaveIt` forces that order. Without the fix it times out in the same way. That the first failure took this path is an inference.

**Not taken.** Never leaving for a lower server, or inspecting again at once, would let a server that claims a great height and fails every poll keep the node from an honest one.
