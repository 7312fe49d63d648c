# seeds-240212729: the outside check wanted a replaced splice to be pending

**Found by** the outside check, on seeds 240212729, 22284061 and 75066916. It is a bug of the check.

**How it showed.** `pending` was broken at the hub, which listed a signed candidate beside a `pending_sat` of 0. Each time a bump had just replaced the settlement without that channel.

**Cause.** Since [miller-1](miller-1-a-dropped-splice-in-counts-twice.md) the hub shows nothing as pending there, because its wallet counts the replacement, and the money would show twice. The judge still had the older rule.

**Fix** (`check/judge/channels.go`). The judge accepts a 0 only at the hub, for a candidate that is not mined, and once the settlement has released a transaction that the channel never lists.
That transaction must be the newest or be mined, or its successor must be younger than the last calm. The manual now has the rule.

**Test.** `TestOnlyAReplacementThatLacksTheChannelEndsItsPendingAmount` has two views that must pass, and seven that must not.

**seeds-874567965.** A run that began on 0.4.0 broke `export`, with receipts that were right. The judge took every earlier release for 0.3.0, whose receipts lack the opening fee.
The record now names the release, and only 0.3.0 gets the judge's allowances.

**seeds-487901583.** A run broke `tokens`, with a token that was listed as 148 sat past its limit. Its calls had kept to the limit, and the wallet had then bumped its withdrawal for 970 sat.
This release charges a token for that, and the manual says that the limit does not stop it. The judge now lets the listed sum pass the limit by the fees of mined children of that token's withdrawals.
The cost of its calls is held to the limit as before. See `TestOnlyABumpOfItsWithdrawalTakesATokenPastItsLimit`.

**seeds-777898413.** A run broke `keeps-running`, since a newcomer exited at its start with "chain.url: chain server: EOF". The manual has it stop then, so the driver means never to cut a starting process off from its chain.
But a newcomer's own faults go on through the round's blackout, which restarted it in the middle of such a cut. A start now waits for the end of that process's cut. No fault was dropped or shortened.
