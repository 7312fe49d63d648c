# links-9: the program dies of SIGPIPE when the reader of its output or log goes away

**Found by** the model that tested connectors. Its script was lost, so the case was made again from the report's one line.

**How it showed.** `spliced run 2>&1 | logger` ended with its next line once the reader had gone. `spliced withdraw ... | true` paid, and then died with no exit status of the manual's.

**Cause.** Go ends a process that writes to a broken pipe on descriptor 1 or 2. The code that outlives a failed write was there, and was tested only with a full disk.

**Fix.** `main` ignores the signal, so the write fails like any other.

**Cost.** `spliced export | head` says that the pipe broke, and exits with 1. A node whose log's reader has gone runs on without a log.

**Test.** `TestAReaderThatGoesAwayStopsNoNodeAndFailsNoPayment`, on the real program.
