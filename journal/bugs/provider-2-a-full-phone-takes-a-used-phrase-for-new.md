# provider-2: a phone with a Bitcoin node took a used phrase for a new one

**Found by** the model that built an app on package `phone`. [The first fix](unread-blocks.md) covered light phones and old birthdays.

**How it showed.** `CreateWith` was given used words that had no birthday, or one under two days old. The balance was 0, and complete.

**Cause.** A Bitcoin node cannot look up an address, and "cannot tell" was taken for "new".

**Fix** (`phone/seed.go`, `machine/birthday.go`). The package remembers the phrases that this process has made, each until it has created a node. Only those count as new.
Any other is restored from its birthday. With no birthday the node begins as a new one, and its balance is `incomplete` until `DismissUnread`. Reading the whole chain instead would take a phone days.

**Tests.** `TestAFullPhoneTakesOnlyAPhraseThatItHasJustMadeForANewOne`, which replaces the expected failure, and `TestAPhraseThatWasUsedOnItsBirthdayIsRestored`.

**Cost.** An app that makes its own words, or is restarted before it calls `CreateWith`, gets that restore or that warning for a wallet that is new.

**What is left.** A light phone goes by its first 40 addresses and its balance in a close, so it misses a wallet that was paid only at later addresses.
