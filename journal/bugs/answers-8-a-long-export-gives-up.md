# answers-8: `spliced export` gives up on a long history, and a repeat does no better

**Found by** the model that tested size and load, as a lead: 2,000,000 invoices, and exit status 75 after 60 s.

**Cause.** The limit for one answer was applied to the whole stream. The command also held each row three times over.

**Fix.** It has no limit unless `--timeout` is given. The node bounds each read instead, and the client pings. Rows stay encoded until they are printed.

**Cost.** The command still sorts in memory.

**Test.** `TestAnExportHasNoDeadlineUnlessItIsGivenOne`.
