# routing-12: an empty graph is called synced

**Found by** the model that tested routing. With a slow chain server the graph was `synced` with no channel, and payments failed for good.

**Cause.** A sync stopped waiting once its backlog had not fallen for 2 s, taking it for announcements that wait for blocks.

**Fix.** An inbox counts the announcements that are deep enough to be looked up, and the first sync ends only when none is left.

**Cost.** On a pruned chain server the graph is never synced, so a search that finds nothing stays `unavailable`.

**Test.** `TestAGraphIsNotSyncedWhileItsChannelsWaitForTheChainServer`.
