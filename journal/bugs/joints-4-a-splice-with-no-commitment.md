# joints-4: an old disk locks a splice on which it has no commitment

**Found by** the model that tested splices, closes and connectors together. The disk was from between the two `commitment_signed`. The channel was `open`, and a later force-close published nothing, with no alarm.

**Cause.** A mined candidate was taken whether or not we held the peer's signature on it. The peer's numbers agree with such a disk.

**Fix** (`channel/unsigned.go`). Such a splice proves the disk old. The channel fails, has an alarm, and asks the peer to close, as after a splice that the disk lacks wholly. The same check covers a settlement, and a funding that was locked so before the upgrade;
those two have no test.

**Test.** `TestAnOldDiskWithNoCommitmentOnAMinedSpliceHasThePeerClose`. The tester's script now stops at its force-close, since the channel has closed by then.

**Cost.** The channel closes, where a payment might have brought a new commitment. Nothing makes the peer send one.
