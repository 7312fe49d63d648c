# latch-4: strangers' short frames fill the tower's memory

Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** Each connection took over 1.5 MB, and 800 took the tower to 1,500 MB.

**Cause.** One byte of a list was decoded into 64, and the call then waited with those for the tower's lock.

**Fix.** Only calls are decoded, with lists of at most 2,048 items, and only once the call has its turn. A refusal no longer waits for the disk.

**Tests.** `TestOnlyCallsWithShortListsAreDecoded`.

**Cost.** None. A waiting stranger still holds its frame, of up to 64 kB.
