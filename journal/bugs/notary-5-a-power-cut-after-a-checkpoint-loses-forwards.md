# notary-5: a power cut soon after a checkpoint took forwards out of the history

**Found by** the model that checked a record of requests against the promises. 0.4.0 has it too.

**How it showed.** A hub's file system was shut down without a flush just after its first checkpoint. A lone hub lost 147 of 148 forwards that it had listed, and three machines 201 of 245. The answer reported the gap.

**Cause.** The archive flushed its open segment only when it sealed or closed it, and relied on a restart to replay the log. A checkpoint ends that replay.

**Fix.** A checkpoint first has the archive flush its segment and its folder (`Tap.Flush`). That comes before any group is saved, and not just before the log is dropped, since a replay skips what a saved group has.
A single machine applies records before they are durable, so it first waits until the archive has been shown those.

**Tests.** `TestARestartShowsATapAllThatItHasNotFlushed` and `TestWhatIsSyncedOutlastsAPowerCut`.

**Cost.** Two flushes for each worker's checkpoint. It waits 2 s at most for them, so an archive whose disk hangs still stops nothing, and can still have a gap.
