# suspects-1: a splice-out took a peer's bond

**Found by** the model that tried the earlier testers' leads.

**How it showed.** A peer filled its commitment with HTLCs, so that it had to keep a large bond. With those in flight it spliced out all but its channel reserve. It later published the first commitment of the new funding. It owned 75,000 sat, and burnt 875,906 sat of the hub's.

**Cause.** A new funding begins with no past, and its first commitments set its bonds. The check of a splice asked only for the channel reserve, so nothing compared the peer's new balance with that first bond.

**Fix.** `CheckStake` is the one check of standard splices and of parts of a settlement. It now works out the bonds that the first commitments would bring, with those inherited from dropped candidates and at the market's price. A side that takes money out must keep its bond. `Room` keeps the same bonds on a planned stake, so payments cannot undercut a splice that is queued.

**A wrong guess.** Storing the cut in `View`, to find its HTLCs again, made two equal views compare as different, and `TestTwoEndsAgreeWhateverTheOrder` failed.

**Tests.** `TestAPeerCannotSpliceItsBondOut`, whose peer skips its own check, for both kinds of splice, and `TestASpliceOutOfEverythingLeavesTheBond`. No test has an inherited bond.

**Cost.** A splice-out of everything, from a channel with very many HTLCs in flight, takes out less. A funding that 0.4.0 has already signed cannot be mended.
