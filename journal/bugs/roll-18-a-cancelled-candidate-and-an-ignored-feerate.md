# roll-18: a cancelled candidate looked alive, and a feerate was ignored in silence

Found by the model that went through the open bugs of 0.6.0.

**How it showed.** The candidate of a cancelled splice was listed with `dead` unset. A splice with a feerate and no mode went into a settlement at the hub's rate.

**Cause.** `dead` also says that no more commitments are signed on a candidate, and here they are. A feerate is only for a standard splice.

**Fix.** A candidate has `abandoned`, and the answers of `SpliceIn` and `SpliceOut` a `warning`. To refuse the feerate, or to take it for the mode `now`, would break programs that name one for channels with no settlements.

**Test.** `TestASpliceThatCannotConfirmIsNotPending` and `TestASpliceWarnsOfAFeerateThatASettlementIgnores`.

**Cost.** A request with a feerate and no mode is quoted first.
