# brink-1: after a fault of 2 s, the peers' redials keep a hub down for good

**Found by** the model that tested the hub at its limits, on the real programs behind network cards that were two thirds used.

**How it showed.** A minute after a power cut or a frozen survivor, the hub made no payment, and its machines were still holding elections.

**Cause.** Peers with no link filled the cards. The links between machines stalled, so leaders stepped down and cut off the peers that had come in. Nothing made the peers send less.

**Fix.** A machine measures the loss on its links to the others. While that shows a full network, it keeps its leads, ignores most SYNs, tells its peers to ping less, and lets links come before payments. [The design](../a-full-network.md) has each step's figures.

Each figure is one run. The script looks every 5 s, and wants 10 s of goodput.

| Scene | Peers | It serves all its peers again after |
| --- | --- | --- |
| A frozen survivor | 0.6.0, and new | 20 s, which is the script's first look |
| A power cut | 0.6.0 | 55 s |
| A power cut | New | 50 and 45 s |
| A frozen survivor, after the loss of a zone and a machine | 0.6.0, and new | 55 and 60 s |

The first version also made the alert for a blocked group wait until such a leader had stepped down. `TestAHubWithOneMachineDeadOutlivesRestarts` caught that.

**Still open.** With the cards 85% used, new peers are served again within 60 to 70 s. Those of 0.6.0 have their links after 45 to 57 s, but make only half of their payments at 75 s. [The design](../a-full-network.md#with-the-cards-85-used) has the runs.
Two later runs, on a busy host, were worse: one had all its links after about 65 s, the other not by 75 s, and both made a tenth of their payments or fewer.
`TestOpenBugACrowdIsInWithinAMinuteThoughItsSYNsTakeMostOfTheNetwork` plays that card on a crude model, in which the crowd never gets in. At full size on separate machines, the three zones no longer collapse.

**Tests.** `TestAStallIsCongestionOnlyAfterALoss`, `TestABurstThatABusyLinkRepairsIsNoLoss`, `TestALossThatHasHealedExplainsASilenceOnlyInACrowd`, `TestTheUsualCallersOfALargeHubAreNotKeptOutOfAFullNetwork`, `TestAMachineIsNotSlowForTheQueueThatACrowdHasLeft`,
`TestALeaderThatNobodyCanReplaceOutlastsItsPartnersStall`, `TestASilenceThatLossMayExplainEndsALeadOnlyLate`, `TestAMachineIsCongestedOnlyIfAllItsLinksLoseMuch`, `TestACrowdGetsInThroughANetworkThatItsCallsWouldKeepFull`,
`TestAFullNetworkHasTheDoorIgnoreACrowdAndThenOpenAgain`, `TestPaymentsGiveWayToACrowdThatAFullNetworkKeepsOut` and `TestNobodyIsTakenForStrandedWhileTheNetworkIsFull`.

**Cost.** Two system calls for each link between machines, ten times a second. A silent death amid loss is noticed 7 s later, and a leader with no majority and no possible successor holds calls for 11 s where it refused them after 1.

## The power cut at 65%

This scene is at the edge of its script. On a busy host eb38bdd9 held twice, at 60 and 70 s. With brink-3's later changes it held once, at 65 s, and failed once, with 347 of 750 payments a second.
A third run could not carry its load before the fault.

So it was played on a quiet host without IFMA, in three alternating rounds. Two scenes ran at once, on twelve cores each, and the host's cores waited 1 to 23 s in all during a run.
The cards were 58 to 61% used before the fault. The script's last look is at 75 s.

| Hub | Peers | It serves all its peers again after | Payments failed by 64 s after the fault |
| --- | --- | --- | --- |
| eb38bdd9 | eb38bdd9 | 65, 70 and 65 s | 21,626, 21,602 and 21,963 |
| abb92b31 | abb92b31 | **Failed twice,** with 229 and 252 of 750 payments a second. Once 75 s | 21,869, 22,971 and 23,543 |
| abb92b31 | eb38bdd9 | 65, 65 and 65 s | 22,424, 21,193 and 21,121 |
| abb92b31, with admission told of no restart | abb92b31 | **Failed once,** with 391 of 750. Twice 70 s | 22,460, 24,269 and 25,037 |

The links came back equally soon in all rows, and the payments later only with the new peers. So the cause is in the peers, and not in the hub's limit.
Their one change to admission was a shorter backoff after a late answer, which puts more requests on a full card. It is undone, with its test. That it is the cause is an inference from these rows.

With it undone, at f52d170a, the scene passed three times, after 75, 65 and 60 s. No earlier build ran beside those, and the scene is still at its edge.
