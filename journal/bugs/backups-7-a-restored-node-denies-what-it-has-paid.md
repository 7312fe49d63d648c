# backups-7: a restored node finally refused what it had paid

**Found by** the model that tested backups. The repeat of a splice-out was `not_found`, and that of a withdrawal of `all` `rejected`, though both had been mined.

**Cause.** A channel's id was looked up before any group's halt was asked. The lost state's bump of a withdrawal passed for another wallet's spend.

**Fix.** A halted node answers `outcome_unknown` to a splice of a channel that it lacks. A node that has been restored does so for a withdrawal of `all` whose coins another transaction has spent. No other withdrawal is ever replaced.

**Test.** `TestAHaltedNodeDoesNotDenyASpliceOfAChannelThatItLacks` and `TestARestoredWalletDoesNotDenyAWithdrawalThatItHasBumped`.
