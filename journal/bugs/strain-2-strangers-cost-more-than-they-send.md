# strain-2, strain-6: strangers with no money stop a hub's payments

**Found by** the model that tested strain. Eight strangers with 512 unfunded channels each sent a `channel_update` for the id 0, and each machine wrote over 3 GB in 30 s (strain-2). An `error` for all channels, or an LSPS request with 480 parameters, stopped all payments at a fiftieth of the limit on messages (strain-6).

**Cause.** A peer's pace charged for three listed things, and all else was free. `ReceivePolicy` also matched the id 0 against the ids that a channel does not have yet, and every update touched every channel of its sender.

**Fix** (`shard/pace.go`). The default is turned round. Every message has a price, by its size and by the channels that it reaches, unless it is about a funded channel or is a customer's message of admission. The bytes that an unfunded channel writes are counted at the store and charged, and so is each connection for each such channel. A stranger that is in debt cannot reconnect. Node ids are free, so the same prices also go to one pace for the whole shard. When that is in debt, each peer that adds to it gets a turn behind the others, so a newcomer is slowed and never starved, and a customer that only pays is not touched. `Channel.GoesBy` matches no zero.

**Options that were dropped.** Charging by elapsed time punishes honest peers on a slow host, and cannot be simulated. Making all strangers wait while the shared pace is in debt lets the first in the queue take every refill. An unbounded shared debt would outlast the strangers who ran it up, so it stops at 30 s.

**A first version was not enough.** On a busy host the case of LSPS requests still showed a gap of 8 s. The strangers' whole credit was read in one step, and JSON cost nearly its price. A step now reads 20 ms of strangers' work, and JSON is four times dearer (`TestAStrangersCreditIsNotSpentInOneStep`).

**Cost.** A message that is not about a funded channel is encoded once more, to measure it. The shared bound is for a shard, so a machine's is that times the shards that it leads. [gate-1](gate-1-a-crowds-debt-stops-customers.md) has what this version got wrong.

**Tests.** `TestAnUpdateForNoIDChangesNoChannel`, `TestEveryMessageThatCostsAStrangerNothingIsPaced`, `TestACrowdOfStrangersSharesOnePace` and `TestConnectingAgainAndAgainWithUnfundedChannelsIsPaced` all fail without the fix. `TestNoTypeOfMessageIsFreeForAStranger` repeats a blank message of every type, so a new one cannot be free by default.
