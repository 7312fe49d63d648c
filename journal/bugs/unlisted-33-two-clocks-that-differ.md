# unlisted-33, warden-6: with one machine down, two clocks that differ stop invoices

**Known** in 0.4.0, as the price of the fix of field-8. It is narrowed. The rest has `TestOpenBugTwoClocksThatDifferLeaveTheDateUnknown`.

**Cause.** After a restart, neither of two clocks has been confirmed, and nothing else has a say.

**What was tried.** In 2e9dd720, a new block decided if its date was within 3 hours of one clock, and over 6 from the other. Its unit test passed.
The model that tested disks and clocks then found that it had no effect on the real programs, in nine runs with a clock that was a day off (warden-6). We did not trace why, and undid it.

Even a working form would leave clocks that differ by less. Consensus lets a block's date be hours off, so the chain allows both.

**Fix** (`replica/clock.go`, `chain/clock.go`). The chain server dates its answers, to the second. A clock that agrees with it counts as confirmed, and so outvotes one that is not. The reports carry that credit already, so machines of 0.6.0 heed it.

The server can only confirm. To let it vote against a clock would have a server on the faulty host outvote the sound machine. For the same reason a server at the machine's own address does not count, and a clock that others have outvoted gains nothing from one.

**Tests.** `TestAWitnessBreaksTheTieOfTwoClocks`, `TestAWitnessDoesNotConfirmAClockThatIsOutvoted` and `TestOnlyAServerOnAnotherHostTellsTheDate`. On the real programs two machines of three were started, one an hour slow, with the server at another address. The slow one was outvoted, and once the groups had been overridden both made invoices with the right date. Before, both refused.

**Cost.** A shared server that has a faulty machine's clock under another address, as in a container, makes that clock win. The hub used to refuse invoices then.

**What is left.** Machines that each run their own server still have no third clock. Nor does the server decide between two clocks that were both confirmed before.
