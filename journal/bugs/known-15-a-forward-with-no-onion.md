# known-15: a forward whose onion is missing after a failover is left to expire

**Known** from reading. It takes a stored onion that is wrong although the store's checksums hold, so only a test that changes the record shows it.

**Cause.** A new leader makes the offers in its mail again from their onions. Without one it sent a void, since the offer might have arrived already, and nobody ever answered the HTLC.

**Fix** (`htlcswitch/resume.go`). It sends an offer that has expired. The receiver skips it as a repeat if the first arrived, and otherwise refuses it, which fails the HTLC at once.

**Test.** `TestAForwardWhoseOnionIsDamagedEndsOnce`. **Cost.** None. The payer cannot read that failure, and reports `unavailable`.
