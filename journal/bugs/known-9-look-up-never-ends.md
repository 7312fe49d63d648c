# known-9: a settlement waits for a look-up that quick blocks keep from ending

**Known** from the journal, and reproduced by the model that tested splices: 0.15 s a call, and a block every 0.6 s.

**Cause.** An answer had to be from the client's own tip. A turn takes several calls, and the server was past that tip before the look-up began.

**Fix** (`chain/outputs.go`). Then the look-up is made again in one batch, and taken if the server's tip stood still during it and its chain holds ours. The answer is not remembered.
A deadline would only have turned the wait into a failure.

Counting confirmations back to our own tip was tried first. It broke the rule that one answer describes one moment (`TestAnswersAreNeverStalerThanBlocks`).

**Test.** `TestALookUpEndsThoughABlockComesBeforeEveryCall`. **Cost.** A second batch in a turn whose tip has moved.
