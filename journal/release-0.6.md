# Checking release 0.6.0 from outside

These checks ran on 10 January 2027, on 1 to 3 cores of a 32-core host that was busy with other tests. Unless another commit is named, the programs were built from a7e24d06.

## What they found

**A vault's or a tower's directory did not open at another path.** Pebble records the path of its log, and refused the store once that had changed. So a backup could be restored only to the very same place, which is where every earlier test put it.
The first run of the pinned directories showed this. Both services now tell pebble that the log moves with the directory. `TestStoredKeepers` failed in all three parts before that.

**`go test ./...` failed in the release archive.** `scripts/release` took a dependency's `notice_response.go` for a licence notice, and that file was then a package that did not build. `.ci/install` now compares the archive's packages with a clone's.

## The pins

`testdata/format9` follows the recipe of formats 4 to 8. That recipe cannot change, since one test finishes every format by it. So the policies, offers, history, vault and tower are in `testdata/keepers9`, which has a recipe of its own.
Nothing pins the vault's PostgreSQL tables, a hub's mark in a vault, or a tower's claims and sponsorships.

| Runs | `TestStoredKeepers` | `TestStoredFormatsMidway/format9` |
| --- | --- | --- |
| Alone | 14 | 4 |
| Several at once on one core | 48 | 8 |
| With the race detector | 6 | 1 |
| With the clock 2 hours, 2 days, 40 days and 400 days ahead | 4 | 4 |

All passed. Three of the first and eight of the second ran on 682bc67a. The clock was moved by building with an overlay of package `time`.

## Beside 0.5.0

The old programs were built from fe792340.

| Check | Result |
| --- | --- |
| `TestARollingUpgradeFromTheLastRelease`, and both tests of mixed releases, with old phones and with an old hub | Passed |
| `go run ./check -rounds 2 -from`, seed 268216832, which upgrades the hub's machines together | Every promise held, over 94,930 calls and 4,565 successful payments |
| 0.5.0's walk-through and Go example, under 0.5.0's test of the manual | Passed unchanged |
| 0.5.0's C and Kotlin wallets, with its header and its `.ci/bindings` | Passed unchanged |
| 0.5.0's commands, flags and API fields, the settings that `init` writes, and its documented metrics | None is gone. Only the default of `init --replicas` differs |

The changelog already had both differences that showed: that default on mainnet, and that the Go example's splice-out starts at once. The commands on the other pages of 0.5.0's manual were not run.

The test of the rolling upgrade has only two payers, so a script repeated it with 32 clients on eight phones, four of each release. A hub of three machines on 0.5.0 was upgraded one machine at a time, went back, was upgraded, finalized and restarted in turn.
A settlement of four splice-outs was pending through each of the three changes of release. All 31,887 payments succeeded in 196 s, with 26 retries, and the slowest took 0.8 s.
Both ends of every channel then had the exact balance, and every payment was read back from its payer and its payee. 0.5.0 refused the finalized directory.

## Installed outside the checkout

Neither the clone nor the archive had a `shared` folder beside it. The demo passed from both, in 53 s on 3 cores.

| `go test -short ./...` on 2 cores | Commit | Build cache | Time | CPU | Peak memory of all processes | Result |
| --- | --- | --- | --- | --- | --- | --- |
| A lone clone | 08fd08e5 | Warm | 425 s | 706 s | 2.4 GiB | Passed |
| The archive | a7e24d06 | Empty | 753 s | 1,283 s | 2.4 GiB | 130 packages passed, and the stray file failed |
| The archive | 682bc67a | Partly warm | 535 s | 898 s | 2.4 GiB | Passed |
