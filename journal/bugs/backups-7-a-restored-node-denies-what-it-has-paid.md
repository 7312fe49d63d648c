# backups-7: a restored node finally refused what it had paid

**Found by** the model that tested backups. The repeat of a splice-out was `not_found`, and that of a withdrawal of `all` `rejected`, though both had been mined.

**Cause.** A channel's id was looked up before any group's halt was asked. The lost state's bump of a withdrawal passed for another wallet's spend.

**Fix.** A halted node answers `outcome_unknown` to a splice of a channel that it lacks. A node that has been restored does so for a withdrawal of `all` whose coins another transaction has spent. No other withdrawal is ever replaced.

The first fix ended at `recover`, after which the repeat was `not_found` again. A splice of a channel that is missing or closed now stays `outcome_unknown` for the 30 days in which a missing payment does.

**Cost.** In those days a splice of a mistyped channel gets that answer too.

**Test.** `TestASpliceOfAChannelThatTheBackupLacksIsUnknownAfterRecover`, `TestAHaltedNodeDoesNotDenyASpliceOfAChannelThatItLacks` and `TestARestoredWalletDoesNotDenyAWithdrawalThatItHasBumped`.
