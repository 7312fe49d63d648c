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

**The power cut at 65% is at the edge of its script.** On a busy host, with new peers, eb38bdd9 held twice, at 60 and 70 s. With brink-3's later changes it held once, at 65 s, and failed once, with 347 of 750 payments a second.
A third run could not carry its load before the fault. The links came back no later, and the payments relapsed for longer. So few runs cannot say whether those changes are the cause.

**Tests.** `TestAStallIsCongestionOnlyAfterALoss`, `TestABurstThatABusyLinkRepairsIsNoLoss`, `TestALossThatHasHealedExplainsASilenceOnlyInACrowd`, `TestTheUsualCallersOfALargeHubAreNotKeptOutOfAFullNetwork`, `TestAMachineIsNotSlowForTheQueueThatACrowdHasLeft`,
`TestALeaderThatNobodyCanReplaceOutlastsItsPartnersStall`, `TestASilenceThatLossMayExplainEndsALeadOnlyLate`, `TestAMachineIsCongestedOnlyIfAllItsLinksLoseMuch`, `TestACrowdGetsInThroughANetworkThatItsCallsWouldKeepFull`,
`TestAFullNetworkHasTheDoorIgnoreACrowdAndThenOpenAgain`, `TestPaymentsGiveWayToACrowdThatAFullNetworkKeepsOut` and `TestNobodyIsTakenForStrandedWhileTheNetworkIsFull`.

**Cost.** Two system calls for each link between machines, ten times a second. A silent death amid loss is noticed 7 s later, and a leader with no majority and no possible successor holds calls for 11 s where it refused them after 1.
