# servers-16: a light phone with a fast clock was blind for good on mainnet

Found by the model that tested chain servers.

**Cause.** The tip's age went by the phone's clock alone. An Electrum server, unlike a Bitcoin node, gives no date.

**Fix.** On a light phone a block that was seen to arrive counts as new, and the reason for the blindness names the clock. A hub does not get this rule, since a server could then feed it old blocks one by one.

**Test.** `TestABlockThatIsSeenToArriveIsNewWhateverOurClockSays`.

**Short runs** see no block arrive, so each was still blind. The phone now keeps the least age that a tip has had (`electrum/clock.go`). If the chain has gone on for 3 hours at that age, the clock is fast.
A stall still shows 3 hours later. `TestShortRunsTellAFastClockFromAStall` fails without it. The cost is that two stalls of the same length, with no sound run between them, pass for a fast clock.

**Given up.** The first runs with such a clock have exactly the inputs of a stall, so no fix is possible for them (`TestOpenBugANewlyFastClockBlindsARunUntilItsFirstBlock`).
The hub's word cannot decide, since the check is there for a stalled server beside a cheating hub.
