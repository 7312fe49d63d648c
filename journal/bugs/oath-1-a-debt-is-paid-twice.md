# oath-1: a customer has a sound hub pay one debt twice, or halts it

**Found by** the model that played a dishonest peer, on the real programs.

**How it showed.** A customer with two node ids handed the hub's opening messages back under the second. The hub then had two channels with one id. The second id showed the first's debt note, and the hub halted as a stale backup or paid 693,000 sat to each.

**Cause.** A note's seal named the channel's id and not its peer, and a mined funding was taken for proof that an id is unique.

**Fix.** A hub refuses a peer's payment basepoint that is one of its own. A seal names the peer. A channel that 0.6.0 opened with itself has an alarm, and takes no note. [What a funding proves](../what-a-funding-proves.md) has the options, and what is left of notes that 0.6.0 sealed.

**Tests.** `TestAHubIsNeverBothEndsOfAChannel`, `TestANoteIsNoNewsToTheOtherEndOfAChannelThatAHubHasWithItself` and `TestARestoredHubPaysANoteThatWasSealedByTheLastRelease`.

**Cost.** A hub derives 4,096 public keys once. Seals name the peer only from format 10 on, so that a hub can still go back to 0.6.0 (`TestASealNamesItsPeerOnceTheUpgradeIsFinal`). The other two rules hold at once.
`TestOpenBugAnUnnoticedRestorePaysNoOldNoteOfAnArchivedChannel` is expected to fail. The other case that is left, of a channel that 0.6.0 had with itself, has no test.
