# gleaner-1: the hub's Electrum server hid a revoked commitment from the honest server's session

**Found** by the model that followed up the earlier testers' leads. A hub mined 16 dust payments to the funding's script, and then a revoked commitment.
Its server gave the dust with 34 MB of false witnesses. The phone blamed the honest server for a flood, never asked it for the commitment, and lost 4,000,000 sat.

**Cause.** All sessions shared one cache of transactions, and a txid does not cover witnesses. So the honest session was charged for the liar's copies.

**Fix.** Each server has its own cache (`txCache`), and sessions no longer take turns to download transactions. Dropping large witnesses from a shared cache would have left
the liar able to flush it, and to plant a forgery in it.

A reading of all that sessions share found six more faults of this kind. Each has a test in `electrum/apart_test.go` that failed before.

| Fault | Fix |
| --- | --- |
| The same padding passed `maxProvedBytes`, and ended the honest session | The same |
| A forged copy of a transaction that the honest server finds too large ended each of that server's sessions | The same |
| An independent liar, alone for a moment, confirmed a false script for an outpoint in the hub's draft. Every session then watched that script, also after a restart, and missed the spend | An output of our own, or one whose witness matters, is taken only from its transaction. That also mends a poisoned `outputs.cache` |
| A server that hid all led the wallet's reader to the tip. The honest session then had to hold all that the reader had passed, and ended if that was over 64 MB | A replay is read in windows too |
| After one failure of the honest server, a look-up waited for a server that trickled, for 3 minutes or more | `gather` tries each server again by itself |
| A server that trickled its verdicts kept refused transactions in the outbox, which all share | A verdict waits 15 s for a better one |

A transaction that one server finds too large now stops being its gap once another has given it to the reader. The shared cache did that only when the other was quicker.

**Test.** `TestOneServersPaddingUsesUpNoOthersBudget`. The tester's script passes on the real programs.

**Cost.** A transaction is downloaded from each server, where it was downloaded once. A settlement of 300 members is 0.55 MB for each. The cache takes up to 16 MB for each server.

**Still shared.** Headers prove themselves, and a session waits 2 s for another's download of them, or 2 s for each 2,016 old ones. Blocks wait 3 s for a straggler.
A look-up ends 1 s after the first independent answer, so a quick liar can hide an unmined spend that a slow honest server has. The phone's link and processor are shared too.
