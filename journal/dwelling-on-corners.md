# Dwelling on corners

## The problem

At 6a3779b the simulator failed about one fresh seed in 6,000, and 8 cores run about 300 seeds a minute. So each fault cost 20 minutes of a machine to find.
Those that [had been found](simulating-deadlines.md#one-seed-in-two-thousand) were alike: a late payee, an old disk, a small claim in a dear market, a long outage.

## Faster seeds

A profile of seeds 1 to 12 at bc540c6 has no cheap factor. The comparison of store and memory is 35% of the CPU, and the checks of durable records 11%. The
rest is the node itself, with the curve at 9%.

| Option | Result |
| --- | --- |
| Decode a channel's records only when their bytes have changed | Built, and not committed. The comparison fell from 35% to 29%, and the whole by 6%, which does not pay for a cache inside a check |
| Compare only saves that wrote something | Not built. A save that wrongly writes nothing is what the check is for |
| End a run before its time locks run out | Not built. The ending is half of the cost, but it counts the coins |

## Other draws

`--corner` makes a few kinds of event four times as frequent and never leaves them out. Some corners also end outages near an HTLC's expiry, where a plain seed draws 10 to
140 blocks evenly. The checks are the same, and a seed without a corner draws nothing more, so it takes the same course as before.

| Commit | Plain seeds | Failed | Seeds in corners | Failed |
| --- | --- | --- | --- | --- |
| bc540c6, and f4bd227 for the corners | 6,040 | 1 | 7,133 | 4 |
| Just before a5bdc5b | 1,304 | 0 | 3,798 | 0 |
| ae0a664 | | | 4,464 | 1 |
| Just before 2987573 | 2,004 | 0 | 7,506 | 2 |
| Just before 77b9e81 | | | 6,411 | 0 |
| Just before 2392b32 | 1,569 | 0 | 5,932 | 6 |
| Just before 67b1de3 | 1,484 | 0 | 4,897 | 2 |
| cd2edab | 1,602 | 0 | 1,842 | 0 |
| cd2e672 | 7,227 | 0 | 3,117 | 2 |
| All | 21,230 | 1 | 45,100 | 17 |

The 17 had 12 causes: one for each 3,800 seeds, against one in 21,000 plain ones. The node was changing all the while, so that ratio is rough. With the last two mended, 490 more seeds
in corners passed. No one commit has yet had 20,000 clean seeds.

## What they found

A seed replays on its commit with its corner. Those of 2987573, 2392b32 and 67b1de3 ran before the commit was rebased, and may take another course on it.

| Seed, corner, commit | Fault in the node | Test |
| --- | --- | --- |
| 11000536, any, f4bd227 | A hub that had closed and forgotten a channel answered as one restored from its seed does. A phone with an old disk, which could not see the chain, took that for leave and broadcast a revoked commitment. It now takes that answer only while it can see | `TestBlindOldPhoneDoesNotPublishBecauseItsPeerHasForgottenTheChannel` |
| 13000151, openings, ae0a664 | The end of a parked payment's hold was stored by a clock 165 s ahead of the next leader's. The payment stayed parked until its payer closed the channel. A leader now cuts a hold that it loads to the longest that it would set itself | `TestALeaderWhoseClockIsBehindHoldsAPaymentNoLonger` |
| By reading the other stored times | The same for the parts of a payment | `TestALeaderWhoseClockIsBehindWaitsNoLongerForASet` |
| 14200932, any, 2987573 | A bump replaced a child whose output an opening had reserved, so that channel could never be funded. The bump looked only among unmined change, and this child had been mined and undone | `TestASweepWhoseOutputIsReservedIsNotReplaced` |
| 16000055 and five more, openings, 2392b32 | One order made 29 settlements. The last gave up after 12 blocks without a coin, while the others' change was coming back. The 12 blocks now count from when any settlement last got one | `TestASettlementKeepsWaitingWhileOthersGetCoins` |
| 19000156, any, cd2e672 | A hub was blind for 100 blocks after both ends had signed a close. The peer had forgotten the channel, and the hub took its answer for lost state and began to force-close. It now waits for the signed close | `TestBlindNodeWaitsForASignedCloseThatItsPeerHasForgotten` |
| 11100395, any, f4bd227 | A late claim raced the hub's timeout, which was known | |
| 11900198, any, f4bd227 | A funding took the coin of a [claim that was given up](coins-of-given-up-claims.md), which was known | |

For 11900198 we first blamed the simulator, which mined slowly for as long as a dead channel was `opening`. Mending that only moved the failure, so we took it back. The real
gap was that the count of coins passed over a funding that had been double-spent. It now fails the seed, unless an old disk or a `double-spend` fault explains it.

| Seed, corner, commit | The rule was wrong | Now |
| --- | --- | --- |
| 10401197, none, bc540c6 | It called a record durable on the leader and a [sidelined](one-down-another-restarts.md) machine, and the leader's disk was then rolled back. The node had confirmed nothing, since it takes no word from that machine | From a sideline to its recall, only the other two disks count. That holds every effect to more than before |
| 11200611, any, f4bd227 | It guessed at an HTLC that was signed and never sent from the payments still unanswered. This payer had lost its disk, and had answered | For such a payer it also goes by the HTLC on the wire |
| 14300671, any, 2987573 | It dated an HTLC from the client's retry. A leader that had been replaced was sending an unsigned update from the first try | Such a leader's HTLC keeps the earlier date |
| 17100814, any, 67b1de3 | It wanted a penalty for an old phone's commitment whose revocation had never reached the hub | The revocation must have been delivered. 60 seeds count the same 36 penalties as before |
| 17000226, openings, 67b1de3 | It wanted a settlement from a hub whose openings had left it 2,504 sat | Such a hub gets a deposit first |
| 19100070, any, cd2e672 | An opener with an old disk had forgotten its funding. That channel stayed `opening` and kept blocks slow, so another's delay of 2,016 did not pass in 10 minutes | Blocks hurry past such a channel |
