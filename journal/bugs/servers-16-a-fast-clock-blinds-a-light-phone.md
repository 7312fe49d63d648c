# servers-16: a light phone with a fast clock was blind for good on mainnet

Found by the model that tested chain servers.

**Cause.** The tip's age went by the phone's clock alone. An Electrum server, unlike a Bitcoin node, gives no date.

**Fix.** On a light phone a block that was seen to arrive counts as new, and the reason for the blindness names the clock. A hub does not get this rule, since a server could then feed it old blocks one by one.

**Test.** `TestABlockThatIsSeenToArriveIsNewWhateverOurClockSays`.

**Left.** Each run is blind until its first block. The hub's word cannot end that, since the check is there for a stalled server beside a cheating hub.
