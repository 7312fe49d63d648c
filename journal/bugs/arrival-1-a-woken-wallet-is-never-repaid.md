# arrival-1: a wallet that only wakes never gets what the hub owes it

Found by the model that tested arriving payments. A wallet with no policy was paid by a splice that it never signed, and its channel was force-closed. `HandleWake` then returned in 0.01 s, before it had connected, so the hub could never open the channel that repays it.

**Cause.** A hub had a turn only under a policy or for an open invoice, and `HandleWake` waits only for live channels. If a run did cut an opening, the hub rested for a minute, which no run outlasts.

**Fix.** A hub that may owe the wallet gets the same turn in each run, which lasts while its opening is unsigned. It may owe for an unpaid acceptance, a reversed invoice or a lost funding. After a failure the hub tries again on each new connection.

A wallet works its debtors out at each start, from rows that it already has. A stored list would have spared a scan, but would have missed every debt from 0.6.0. A turn for every hub would have slowed every wallet's `Leave`.

**Tests.** `app/books/wokendebts_test.go`, and a `TestAWokenWalletGivesAHubATurn...` for each of the other two kinds.

**Cost.** A wallet that has had a close reads its invoices once at each start. Runs last 2 s longer while a debt is open, or up to 15 s if that hub cannot be reached, as they do under a policy. After a lost funding that stays so, since the wallet cannot tell which channel repaid it.
