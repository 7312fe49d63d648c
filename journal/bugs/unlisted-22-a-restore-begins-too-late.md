# unlisted-22: a restore that begins too late misses older coins

Found by the model that listed what was known to be wrong with 0.4.0. [hunches-3](hunches-3-a-restored-light-phone-repeats-addresses.md) ended the part about addresses.

**Cause.** A light phone took the earliest of the servers' heights for its seed's birthday, but asked only those that had already greeted it. So the quickest server decided alone.

**Fix** (`electrum/since.go`). It waits for every independent server. If one fails to answer, it guesses a height far earlier.

**Test.** `TestAQuickLiarDoesNotPlaceABirthdayLate`.

**Cost.** Beside a server that hangs, `init --restore` takes up to 30 s longer. A liar can make the restore download more headers.

## A height that is too high

A light phone now asks its independent servers for the history of the seed's first 20 addresses and change addresses, and begins at the earliest entry if that is before the given height (`machine/birthday.go`).
`TestALightRestoreFindsCoinsFromBeforeItsHeight`. Such a restore waits up to 30 s for the servers, and keeps the given height if they do not answer.

## Given up

With a Bitcoin node, a `--restore-height` that is too high still hides older coins: `TestOpenBugARestoreHeightThatIsTooHighHidesOlderCoins`. The option exists so that earlier blocks are not read, as on a pruned server.
Only Bitcoin Core can search its UTXO set, by `scantxoutset`, and we cannot run it. Nor can any node know how many unpaid addresses its lost self gave out, since they leave no trace.
