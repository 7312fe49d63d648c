# sentry-10: the sponsor's coin was missing from the history

Found by the model that tested the tower.

**How it showed.** The history was 55,020 sat below the total.

**Cause.** The gift goes to a change address, and the history took it for part of a splice.

**Fix.** The export has it as a deposit, and so now has the history. See [one ledger](../one-ledger.md).

**Test.** `TestAGiftToAChangeAddressIsADeposit`.

**Cost.** It still raises no `deposit` event.
