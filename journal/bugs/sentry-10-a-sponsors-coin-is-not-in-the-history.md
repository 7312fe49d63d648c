# sentry-10: the sponsor's coin was missing from the history

Found by the model that tested the tower.

**How it showed.** The history was 55,020 sat below the total.

**Cause.** The gift goes to a change address, and the history took it for part of a splice.

**Fix.** The export has it as a deposit, and so now has the history. See [one ledger](../one-ledger.md).

**Test.** `TestAGiftToAChangeAddressIsADeposit`.

**The event.** It raised no `deposit` event, since only receiving addresses did. A coin at a change address now does too, if its transaction spends neither a coin of ours nor a channel's output (`wallet/history.go`). The same test shows that.

**Cost.** None.
