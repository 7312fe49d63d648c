# roots-3: an old directory that is started by mistake closes younger channels

**Found by** the model that traced the roots. A halted copy of a hub told a peer that their channel was unknown, and the peer force-closed it.

**Cause.** The halt froze the channels that the disk had, and not the answers about those that it lacked.

**Fix.** A halted shard says nothing about an unknown channel that has never had an update. Any other may have HTLCs, and closes at once, as a changed one of the backup does. The shard remembers those that it has spared, and disowns them at `spliced recover` (`shard/unknown.go`).

**Cost.** Such a channel's close begins only with the operator's order, as an older one's does.

**Test.** `TestAHaltedNodeClosesNoYoungerChannelBeforeItsRecovery`.
