# leads-11: three wrong balances, of a long-waiting close, a splice on a closing channel, and a disk from before a splice

**Found** by the model that tried the other testers' leads.

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After 2,016 blocks a signed close was in no balance, and was broadcast no more | The wallet gave up whatever had an input that was not its coin | A funding is no stranger's input. Its channel sees who spends it, and tells the wallet | `TestACooperativeCloseThatWaitsCountsOnce` |
| A splice-in counted as reserved coins and as closing | The channel added every signed candidate, but a member's wallet never has the settlement | It adds one only if the wallet has it, or a block does | `TestASpliceOfAClosingChannelCountsOnce` |
| A disk from before a splice showed 0, with `incomplete` empty | No doubt stood for a lost splice | `incomplete` says so until the channel's close is found | `TestAnOldDiskFollowsLostSplicesToTheirClose` |

**Left.** A close that 5e3de31's wallet has already dropped comes back when the two ends next connect and sign it again, or when it is mined.
