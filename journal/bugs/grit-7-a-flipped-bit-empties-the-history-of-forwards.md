# grit-7: one flipped bit emptied the history of forwards, and no gap was shown

**Found by** the model that tested storage faults in 0.6.0.

**How it showed.** `ListForwards` gave 2 of 22 forwards, with no gaps.

**Cause.** No checksum covers an index's table of offsets, and a changed offset can name another bucket's sound frame.

**Fix.** A bucket's frame must end where the next one begins, or at the end of the file. That needs no new layout, so it guards the indexes of 0.6.0 too. A search that meets a bad index makes it again from the segment. A start no longer seals a segment whose read has failed, which used to lose the rest of it for good.

**Test.** `TestAnOffsetThatNamesAnotherBucketHidesNoForward`, and `TestAFailedReadAtAStartIsNotTakenForTheEndOfASegment`.

**Cost.** Four more bytes are read for each bucket.
