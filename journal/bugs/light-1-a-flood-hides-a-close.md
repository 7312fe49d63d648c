# light-1: a flood of the funding's script hides a close from a light phone

An Electrum server finds a spend only in the history of the spent script, and refuses a history that is too long. Anybody who knows a channel's funding script can pay it that often.
The phone notices the refusal and is blind, but it cannot punish what it cannot see.

It is open. The phone downloads short histories first, so a flood of another script hides nothing: with 40 MB paid to a wallet address, a real phone still punished its hub.
Watching the commitment's own outputs would only raise the price, since the hub can flood those too. A cure needs a look-up by outpoint, which the protocol versions that we speak lack.

Test: `TestOpenBugAFloodOfTheFundingsScriptHidesItsSpend`.

**A second reading** built nothing. `listunspent` would show that the funding is spent, but not by what. The most profitable revoked commitment is the first, which pays the phone nothing, so its only scripts are two that the hub can flood as well.
What was fixed is that a lying server could cover up the honest one's refusal ([watch-6](watch-6-a-wait-does-not-hear-the-hub.md)).

**Fixed for servers that speak version 1.7** (`electrum/aside.go`). For a channel's output whose history is refused, has over four transactions or has one that is too large, the phone asks `blockchain.outpoint.get_status` once in each block,
and ignores the history. That version drops the calls that a session makes, so the question goes on a connection of its own. The spend is proved like any other.
`TestAFloodOfTheFundingsScriptHidesNothingFromAServerThatFindsOutpoints` fails without it. It was written from the protocol's text, and has met only the lab's server.

**Narrowed for older servers** (`electrum/sift.go`). Between its passes, a session downloads the transactions that may be the spend, and keeps only whether each is.

- A flood of over 32 MB, in a history that the server gives, now only delays the penalty. The order is random, so short runs add up. A server that meters its clients can still make it too slow.
- If the history is refused, the suspects come from the *marks*: the scripts of both anchors and of the phone's balance, by their histories or else their unspent outputs.
  The hub must have both lists refused for every mark that its commitment pays. That is two floods where it needed one, or four if the phone had a balance. Once an anchor is swept, only its history need be refused (sifter-3, `TestOpenBugASweptAnchorIsNoMark`).

With the real programs, a phone punished the first commitment behind a refused history, and behind 45 MB. It punished neither before.
The tests are `TestASpendIsSiftedFromAFloodThatASessionCannotHold`, `TestASpendFromAScriptWithNoHistoryIsFoundByItsMarks` and `TestALightPhonePunishesAHubThatHasFloodedTheFundingsScript`.
It costs nothing without a flood. With one, each server gives all of it in each run, and takes up to six more connections in each block for each funding.

**Given up for a hub that floods the marks too**, for which the open test now stands. These servers find a transaction only by its script, its position or its id. The last two ways were weighed, and not built.

- The hub knows every script that its commitment pays, and can flood each.
- Reading two weeks of blocks by position is 16 million calls.
- The phone could store the id of each commitment that it signs, and ask for them all. But the hub makes revoked commitments for nothing, with HTLCs that fail, and each wrong guess is a refusal.
  ElectrumX bans a client after 100 of those, and forgives about 12,000 in two weeks. To find the right one first by its delayed script takes a call for each commitment, which the hub can outnumber too.
  It would also store a record for each payment, and do nothing for the commitments signed so far.

## ferry-6: one flood hid a revoked HTLC's second stage

The model that attacked a light phone's claims found this cheaper form. The hub flooded only the HTLC's script, and swept 4,000,000 sat. HTLC outputs had no marks.
They now have the delayed script that every second stage pays (`TestTheSecondStageOfARevokedHTLCPaysOneOfItsMarks`), and the finder's script passes. A hub that floods that script too is back at light-1.
