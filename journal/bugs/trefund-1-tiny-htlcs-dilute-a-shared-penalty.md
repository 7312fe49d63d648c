# trefund-1: a cheat dilutes the shared penalty with tiny HTLCs

**Found by** a model that tested delayed refunds on the running programs, before their release.

**How it showed.** A phone made 14 payments of 3,080 sat and 36 of 360 sat during a splice, and later published the revoked commitment that held them. In a steady market of 10 sat/vB no HTLC was punished.
The cheat kept 23,212 sat and forfeited 10,322. The alarm for a penalty that is not mined also ended when the last resort began.

**Cause.** Every output under about 3,180 sat went into a group of 50, which pays the feerate of its average input. The cheat chooses the amounts, so it chose that feerate. Only a penalty that went alone set the alarm.

| Option | |
| --- | --- |
| Leave out each input that does not pay for itself at today's rate | The groups would change with the market, and our own transactions would have to outbid each other |
| Sort by amount before grouping | The group at the boundary is still mixed |
| **Group by fixed bands of amount, eight for each doubling** | Chosen |

A penalty's input weighs 117 vB and a refund's 100. A band is narrower than that ratio, so padding brings a cheat nothing that equal amounts would not.

**The kind is wider.** A larger output went alone, at 159 vB and with dust left over, so in a dearer market a cheat netted 59 sat on it for each sat/vB. Now every penalty of the last resort shares, and the threshold is gone.
A replica without a leader runs the same code. A tower needs nothing, since no commitment that it guards has a delayed refund.

**That fix widened another fault, trefund-2.** A shared penalty is lighter than the single ones that it replaces, so at the market's rate it can pay less than they do. It outbid only those on record, and nothing drove its fee past half of its outputs.
After a restore, or penalties by a replica with no leader, ten HTLCs of 17,000 sat stayed unpunished past their deadline. Now one missed block raises it to what such singles could pay, at most twice the market. In the last 12 blocks it starts there.
It also doubles toward all of its outputs, which it reaches 12 blocks before the deadline. Jumping to half at once would burn half of a large HTLC for one unlucky block.

**What is left,** by arithmetic. A penalty is heavier than a refund. If fees stay at `r` sat/vB for all of the last 144 blocks, outputs of just under `117 r` sat stay unpunished, and the cheat nets `17 r` on each, and `42 r` for each group.
At 10 sat/vB that passes a reserve of 10,000 sat at about 60 such outputs. The review's figure for two stages is `76 r`, so delayed refunds make this smaller. Only paying more than an output is worth, from the wallet, would end it.

An output that neither side could afford to spend also kept the close unsettled, and with it the rows that the export gives a close. It no longer does once its refund delay has passed. The first version of that gave up the penalty, since a close that has ended is soon forgotten, and so it was cut back to outputs that no feerate makes worth one.
Now the close ends and is booked, but is not forgotten while lower fees would let us punish an output (`mayYetPunish`). The tests are `TestATinyDelayedRefundDoesNotKeepACheatsCloseOpen` and `TestACheatsCloseEndsWhileFeesAreHighAndItsRefundIsPunishedOnceTheyFall`.

**Tests:** `TestTinyHTLCsDoNotLowerThePenaltyOnLargerOnes`, the three that begin `TestASharedPenalty`, and "so do large ones" in `TestThePenaltyOnADelayedRefundMeetsItsDeadlineInASpike`. Each failed before.
