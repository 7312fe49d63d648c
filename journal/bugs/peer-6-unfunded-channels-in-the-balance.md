# peer-6: unfunded channels overflow the balance, and page the operator

**Found by** the model that tested a dishonest peer.

**How it showed.** Seven channels of 21,000,000 BTC with a push, on outputs that do not exist, made `opening_msat` negative. A `shutdown` moved the sum to
`closing_msat`, and two refused messages raised an alarm.

**Cause.** The totals and the alarm took a peer's word for a funding.

**Fix.** A channel that a peer opened and that is not mined is `Unproven`. It is in no total, has no `recovering_sat`, and raises no alarm for a dispute. The export
already left it out. A channel that we bought, and take on trust, still counts as `unconfirmed`.

**Test.** `TestAFundingThatIsNotMinedIsInNoBalanceAndRaisesNoAlarm`.

**Cost.** An honest push shows in `opening_msat` from the first confirmation, and not before.
