# unlisted-22: a restore that begins too late misses older coins

Found by the model that listed what was known to be wrong with 0.4.0. [hunches-3](hunches-3-a-restored-light-phone-repeats-addresses.md) ended the part about addresses.

**Cause.** A light phone took the earliest of the servers' heights for its seed's birthday, but asked only those that had already greeted it. So the quickest server decided alone.

**Fix** (`electrum/since.go`). It waits for every independent server. If one fails to answer, it guesses a height far earlier.

**Test.** `TestAQuickLiarDoesNotPlaceABirthdayLate`.

**Cost.** Beside a server that hangs, `init --restore` takes up to 30 s longer. A liar can make the restore download more headers.

## A height that is too high

A light phone now asks its independent servers for the history of the seed's first 20 addresses and change addresses, and begins at the earliest entry if that is before the given height (`machine/birthday.go`).
`TestALightRestoreFindsCoinsFromBeforeItsHeight`. Such a restore waits up to 30 s for the servers, and keeps the given height if they do not answer.

With a Bitcoin node, a given height is lowered to that of the seed's birthday if the server has that block (`TestARestoreBeginsAtTheSeedsBirthday`). The earlier argument had looked only for a way to search the server,
and missed that the seed bounds the search. Such a restore reads the blocks since the birthday, as one with no height does, and `init` waits up to 30 s for the server.
At first a light phone was left with its first 20 addresses alone, and a tester's coin at the 25th was missed (mason-8). It now uses the birthday too: `TestALightRestoreLowersItsHeightToTheBirthday`.

## A server that is away at `init`, or has pruned

`init` now notes in `made.toml` that it could not check the height. The first start then needs a server, makes the same check before any group opens, and notes the result. If the Bitcoin node has pruned the birthday's block,
the node keeps the given height, and warns with the oldest block that is served. Reading from that block was built and [undone](saddler-1-a-pruning-server-strands-a-restore.md). See `TestTheFirstStartChecksARestoreHeightThatNoServerCould`.

At first a server that failed during the search passed for pruned, for good. That start now fails, and can be repeated (`TestAServerThatIsDownDoesNotPassForPruned`).

It costs such a phone its offline first start, and a pruned restore up to 20 more block downloads.

## What remains

A height that is too high still hides older coins if the server has pruned the birthday's block, or older coins of a seed with no birthday (`TestOpenBugARestoreHeightThatIsTooHighHidesOlderCoins`).
An unspent coin leaves no trace in later blocks, so only the earlier ones or the UTXO set can show it. With no birthday the only bound is block 1, which is the default: a height is the user's order not to read so far.
btcd looks up an unspent output only by its outpoint, so with a pruned btcd no fix is possible. Bitcoin Core's `scantxoutset` could find such coins. That was not built, since we cannot run that program to try it.

Nor can a node know how many unpaid addresses its lost self gave out. Histories with 500 and with 1,000 of them leave the same chain and seed. To skip the whole gap limit would put the next deposit where the next restore does not look,
and two restores with no deposit between them would still skip to the same address.
