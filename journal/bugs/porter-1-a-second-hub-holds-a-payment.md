# porter-1, porter-2, porter-3, porter-4, porter-5: faults in the fixes of daily-7, unlisted-24 and manual-6

**Found by** the model that attacked those fixes.

| Bug | How it showed, and why | Outcome |
| --- | --- | --- |
| porter-1 | A phone that lost its hub for 5 s went through its second, which had no room and held the payment for 28 s. An HTLC cannot be recalled | The detour now waits until the payment has been retried for 20 s |
| porter-2 | An opening channel's `peer_offline` hid that the open ones were only too small, so no parts were tried | Fixed: that counts as a lack of funds |
| porter-3 | A token was charged half the bump of the admin's large transaction, since a bump was divided evenly | Fixed: it is divided by what each transaction lacks. A funding that a token shares with others is still charged wholly to its tokens |
| porter-4 | Before `cluster finalize` an override ends no token, and a restore sends no `gap`. Both need new stored fields | Open. The manual says so |
| porter-5 | A machine that 0.4.0 added to a hub of 0.3.0 keeps a delta of 80 while the others have 144. Its file looks like an operator's choice | Fixed: an 80 under 0.4.0's comment follows the default too. No other setting tells the two files apart, so an operator who chose 80 under 0.4.0 also gets 144, with a warning that says how to keep it |

**Test.** `TestNoSecondHubHoldsAPaymentWhileThePayeesHubIsOffline`, `TestAnOpeningChannelStopsNoPaymentInParts`, `TestATokenIsChargedOnlyItsShareOfABump`, and `TestAMachineThatWasAddedLaterHasTheFoundersDelta` for porter-5.
porter-4 has `TestOpenBugARestoreBeforeAnUpgradeIsFinalSendsNoGap` and `TestOpenBugAnOverrideBeforeAnUpgradeIsFinalIsNotCountedAsTheOperators`. The second uses no token: it shows that the count which ends tokens stays the same.
