# unlisted-22: a restore that begins too late misses older coins

Found by the model that listed what was known to be wrong with 0.4.0. [hunches-3](hunches-3-a-restored-light-phone-repeats-addresses.md) ended the part about addresses.

**Cause.** A light phone took the earliest of the servers' heights for its seed's birthday, but asked only those that had already greeted it. So the quickest server decided alone.

**Fix** (`electrum/since.go`). It waits for every independent server. If one fails to answer, it guesses a height far earlier.

**Test.** `TestAQuickLiarDoesNotPlaceABirthdayLate`.

**Cost.** Beside a server that hangs, `init --restore` takes up to 30 s longer. A liar can make the restore download more headers.

## Given up

A `--restore-height` that is too high still hides older coins: `TestOpenBugARestoreHeightThatIsTooHighHidesOlderCoins`. The option exists so that earlier blocks are not read, as on a pruned server, and a Bitcoin node has no index of addresses by which to check it.
A light phone could check it, and does not. Nor can any node know how many unpaid addresses its lost self gave out, since they leave no trace.
