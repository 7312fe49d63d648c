# Moving slots between groups

A hub's number of shards was fixed when it was founded, so it could not use more machines than that number allowed. [How slots move](../docs/internals/moves.md) describes the protocol that lifts this.
This entry has the choices behind it, and what the tests found.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Where the protocol runs | A split inside the Raft log, or a copy by mail above it | By mail. Growth has to copy to other machines anyway, Raft and the log format stay as they are, and a crash needs no code of its own. Only this was built |
| Who holds a letter that could overtake another | The target, in both directions, as in the design's prototype; or each receiver | The receiver. The target would have to know which slot sent each letter, and letters name only their addressee |
| When other groups hear of a move | With the handover, or once the target has adopted | After the adoption. It costs one more commit of relaying, and a declined merge has then told nobody |
| How maps are compared | One version for the map, or one for each range | For each range. An override can fork the history of moves, and two maps may then each have the newer word on some slots |
| The count of overrides by which a channel trusts its state | An offset for each range, or for each group | For each group, so that no channel code changed. The price is that shards with different counts cannot merge |
| What becomes of an emptied group | Deleted after a week, or kept | Kept. It holds events and totals that cursors and the export need, and it runs no shard |

## Wrong guesses

**A source can take slots back.** When an override cost the target its handover, the source at first resumed the slots from its own rows. But its block cursor had gone on without them. A test with a breach during the target's outage
showed the breach unpunished. A split now only goes forward: the source keeps the Shared rows as they were, and copies again. A merge's source can still take slots back, since it reads no blocks meanwhile.

**Only relayed letters can be repeated.** We first numbered only those. In 33 of 1,200 random runs a letter still came twice: an overridden source was sent again what it had handled *before* the handover, and relayed that. The numbers now travel with every batch of writes.

**An overridden shard can give up on any silent group after 10 s.** It then served slots beside a target that only the control group, or nobody, remembered. It now needs the control group's word. We kept one exception, so that a hub which has never moved a slot
still survives the loss of a whole shard. The manual says what that can cost.

**Two overridden groups can survey at once without care.** In 4 of 3,000 runs each decided on the other's older answer, and both took the slots. A survey now starts again when another one asks it.

**A move is just a failover.** On a hub of one machine a failover does not exist, and every start of a shard doubted the disk. So a split failed parked payments. And the mark that tells a restored hub that an offer may have been made was set only on
plain letters, not on held or relayed ones, which lost forwards. A tester found both on real processes.

## Removing each rule

The random test runs the real protocol and mail between toy shards. The table has how many of 100 seeds failed with one rule removed. The last six rows ran with overrides. The simulator has real channels, and ran 24 seeds of its `splits` corner.

| Rule removed | Random test | Simulator |
| --- | --- | --- |
| Mirroring writes | 100 | 17 |
| Relaying late letters | 99 | 7 |
| Hiding the rows of other slots | 97 | Failed, and the run ended early |
| Relaying broadcasts | 76 | Not run |
| The target holds letters until the cut | 60 | 0 |
| Other groups hold the target's letters | 42 | Not run |
| One switch at a time | 19 | Not run |
| Storing stubs in full | 15 | 0 |
| A merge needs both shards at one block | 12 | 0 |
| A merge's target waits for its own cut | 4 | Not run |
| The survey | 98 | 10 of 100 in `trampoline`, with splits forced on in every run. Those were the 10 in which a source went back past its handover |
| Keeping the Shared rows for a second copy | 26 | Not run |
| The target continues the source's count of overrides | 4 | 0 |
| Dropping repeated relays | 4 | Not run |
| A second copy is suspect | 3 | Not run |
| A survey starts again when another asks | 0 | Not run |

The simulator is the weaker check of order. Its hub has three or four peers and links of 1 ms, and real letters do not name the slot that sent them, so it sees a swap only if money goes wrong.
The random test was weak too at first: six of the first ten rules failed 2 seeds or fewer. Lost and late packets were not enough. Letters overtake each other only when one link stays cut while a way round it works, and the test now does that.
The last rule has a test of its own.

With all rules in place, 3,000 seeds passed without overrides and 2,999 with them. The other one was the check's own fault: it compared a second copy of fewer slots with the first.
