# servers-17: a light phone showed no incoming deposit to its 21st unpaid address

Found by the model that tested chain servers.

**Cause.** Only shards told the chain source at once of what they had begun to watch. The control group did so at the next block.

**Fix.** It calls `Rewatch` at the end of each step too.

**Test.** `TestADepositToANewAddressShowsBeforeItsBlock`.
