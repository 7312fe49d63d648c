# servers-16: a light phone with a fast clock was blind for good on mainnet

Found by the model that tested chain servers.

**Cause.** The tip's age went by the phone's clock alone. An Electrum server, unlike a Bitcoin node, gives no date.

**Fix.** On a light phone a block that was seen to arrive counts as new, and the reason for the blindness names the clock. A hub does not get this rule, since a server could then feed it old blocks one by one.

**Test.** `TestABlockThatIsSeenToArriveIsNewWhateverOurClockSays`.

**Short runs** see no block arrive, so each was still blind. The phone now keeps the least age that a tip has had (`electrum/clock.go`). If the chain has gone on for 3 hours at that age, the clock is fast.
A stall still shows 3 hours later. `TestShortRunsTellAFastClockFromAStall` fails without it. The cost is that two stalls of the same length, with no sound run between them, pass for a fast clock.

**No fix is possible for the first runs** (`TestOpenBugANewlyFastClockBlindsARunUntilItsFirstBlock`). Take a phone whose clock says 16:00, while all its servers and its hub show a tip of 12:00.
In one history it is 12:00 and the clock is fast. In the other it is 16:00, the servers have stalled, and the hub has closed the channel in a block that they lack.
The phone has the same disk, clock and messages in both, since an Electrum server gives no date and the hub may lie. It should take a payment in the first, and loses that payment in the second.
