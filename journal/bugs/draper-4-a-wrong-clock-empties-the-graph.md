# draper-4: ten seconds with a wrong clock empty the graph for an hour

**Found by** the model that tested answers. A hub started with a clock 30 hours slow, which was put right after 10 s. Payments beyond its peers still got a final `no_route` a quarter of an hour later.

**Cause.** Updates that are dated over a day ahead are dropped. The sync still counted as done, and the next was an hour away. A fast clock had a fault of the same kind: the filter for news began in the future, and stayed so for the whole connection.

**Fix.** When the date jumps by over an hour, each link compares the graph again and sends a new filter. Until that is done the graph is not synced, so a search that finds nothing is retryable.

**Not taken.** Calling a graph unsynced whenever it drops a postdated update. Any node on the network could then keep every `no_route` from being final. So while the clock is wrong, gossip is still judged by it.

**Test.** `TestTheGraphIsSyncedAgainOnceAWrongClockIsPutRight`. **Cost.** One more comparison after such a jump.

The same model saw a backup with CRLF line ends refused as a later release's. The error now says that it was copied as text (`TestOtherFilesAreNamedForWhatTheyAre`).
