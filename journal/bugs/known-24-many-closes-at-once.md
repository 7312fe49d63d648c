# known-24: a hub pays for only as many closes at once as it has coins

**Known** from the journal. The model that tested closes had 74 of 200 claims miss their expiry.

**Cause.** A claim takes a whole coin until its change is final, for a fee of 1,400 sat.

**Fix.** The wallet notes the pressing needs that it refuses. A second later, or at the next block, it cuts its largest free coins into a piece for each that no ripening coin will serve (`wallet/splitcoins.go`).
Once four coins are out, the largest is kept for that, so that claims which a peer has pinned cannot take the last. The cut comes before the letters of each block, or coins that have just ripened would be lent whole.

**Test.** `TestManyClosesAtOnceAllMeetTheirDeadline`, with large coins and with only the reserve.

**Cost.** Those claims start 3 or 4 blocks later, or 8 with only the reserve. A piece costs a sixth of a claim's fee, and leaves a small coin.

**Wrong guess.** All pending change first counted as coins on their way. A withdrawal stuck under the market then stopped the cut, while the largest coin was kept back for it: `TestAPressingCloseDoesNotWaitForChangeThatIsStuck`.

**Not built.** Merging successes across channels would save the pieces, but they are in different shards, and one peer could hold up the others' claims.
