# light-1: a flood of the funding's script hides a close from a light phone

An Electrum server finds a spend only in the history of the spent script, and refuses a history that is too long. Anybody who knows a channel's funding script can pay it that often.
The phone notices the refusal and is blind, but it cannot punish what it cannot see.

It is narrowed, and the rest is given up. The phone downloads short histories first, so a flood of another script hides nothing: with 40 MB paid to a wallet address, a real phone still punished its hub.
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

## A hub that floods the marks too

These servers find a transaction only by its script, its position or its id. We had dismissed positions unbuilt, because two weeks of blocks are 16 million calls. But a phone that runs daily has only a day's blocks to read, and not every server meters.

**Fixed for servers that do not meter** (`electrum/scan.go`). If the histories of an output and of one of its marks are refused, and the server does not list the output as unspent, a session reads whole blocks by position, the newest first.
It stops at the output's own block, or after 4,032. The ids must give the header's Merkle root, so no server can have a block pass for read. `scans.cache` keeps the progress and the find, so short runs add up. This covers sifter-3 too.

**Tests.** `TestASpendThatNoListHasIsFoundInItsBlock` has the scenes of both expected failures. `scan_test.go` also has short runs, a reorg, a liar, and the cases that must not scan. With the real programs, a phone whose server refused both lists of the funding and of every script that the commitment paid punished that commitment when it was 30 blocks old. It did not before.

**Cost.** Nothing without such floods. With them, a block of 4,000 transactions of 142 bytes took 8,000 calls and 2.7 MB, so a day of mainnet is 400 MB or more from each independent server.
A hub that floods the funding's unspent list as well, or an independent server that lies, can cause that download with no cheat, for up to 4,032 blocks and each new one. The phone was already blind in that state.

**Given up for an ElectrumX without version 1.7, and for an app that runs too briefly to read the blocks.** The two open tests now stand for the first. Two cures were run against a model of ElectrumX's default meter, taken from its source.
A transaction costs one unit and a refusal 100, and one unit is forgiven each second. Calls are delayed from 1,000 units, and the client is banned at 10,000.

| Cure | Result |
| --- | --- |
| The scan, with the cheat under six full blocks and a new one every 10 minutes | It read 3 blocks in 2 hours, while 12 came, and never reached the cheat. Its cost rose to 8,330 units, at which every call waits 2 s, a penalty too. So the phone does not scan at a server that calls itself ElectrumX, or that has throttled a scan in this run |
| Asking for the ids of revoked commitments. Only the asking was built, with made-up ids | The phone was banned after 100 wrong guesses. A hub makes that many revoked commitments in seconds, for nothing, with HTLCs that fail. Nor can the ids of those signed so far be computed, since their amounts are not stored |

To find the right commitment by its delayed script takes a call for each, which the hub can outnumber in the same way, and it can flood that script too.

## ferry-6: one flood hid a revoked HTLC's second stage

The model that attacked a light phone's claims found this cheaper form. The hub flooded only the HTLC's script, and swept 4,000,000 sat. HTLC outputs had no marks.
They now have the delayed script that every second stage pays (`TestTheSecondStageOfARevokedHTLCPaysOneOfItsMarks`), and the finder's script passes. A hub that floods that script too is back at light-1, and the scan looks for that spend too.
