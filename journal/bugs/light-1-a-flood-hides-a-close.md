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

**Given up for older servers.** They find a transaction only by its id, its script or its position. The phone keeps no ids of revoked commitments, and reading two weeks of blocks by position is 16 million calls.
Subtracting `listunspent` from the history would find the spend in a flood of 32 MB, but a hub can as well have the history refused. The open test now stands for these servers.
