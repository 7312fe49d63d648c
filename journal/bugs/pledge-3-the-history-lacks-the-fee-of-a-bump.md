# pledge-3: the history lacked the fee with which a phone bumped its peer's splice

Found by the model that judged a record of calls against the promises.

**How it showed.** The total fell by 6,000 sat, and no entry had that.

**Cause.** Only the node's own requests made entries.

**Fix.** A splice's row that no request explains is a `chain_fee`. See [one ledger](../one-ledger.md).

**Test.** `TestTheBumpOfAPeersSpliceIsInTheHistory`.

**Cost.** None.
