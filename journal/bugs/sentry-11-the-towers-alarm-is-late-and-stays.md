# sentry-11: the tower's alarm comes late, and stays on a closed channel

Found by the model that tested the tower, on the real programs. With a silent tower it came after 41 s, and outlasted the channel.

**Cause.** It was set only when a call ended, and never cleared once the client had dropped the channel. Payments that had been claimed on chain also still counted as needing room.

**Fix.** A timer raises it, the view shows none once the channel needs no tower, and only unclaimed outputs of the mined commitment need room.

**Test.** `TestASilentTowerRaisesTheAlarmIn30SecondsAndAClosedChannelHasNone`. It costs nothing.
