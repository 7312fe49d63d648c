# roll-9: a phone with no vault cannot refund a payment made during a splice

**Found by** the model that listed the known bugs of 0.6.0, by reading the code.

**How it showed.** A phone pays during a splice, force-closes, and is restored from an older backup two days later. With the hub away, the payment's output is never spent.

**Cause.** A [delayed refund](../delayed-refunds.md) needs the payment's hash 864 blocks after the close. With two stages the timeout is mined a day after the expiry, and any backup can sweep its output.

**Fix** (`channel/refund.go`). A phone offers a delayed refund only while it has a vault and is attached to it. Hubs accept them as before. There is no setting, since its only use would be to make a benchmark's phones unsafe.

**Cost.** A phone with no vault is back to two stages. The hub then signs one timeout for each of its HTLCs above dust, in each commitment, on the funding and on each candidate.
With three candidates that was [18 more signatures for a payment, 21 in place of 3](../htlc-signatures.md#designs-that-were-not-built), and 10 to 18% of the hub's CPU. Those figures are from when the refunds were built, and were not measured again.
The lab's phones have no vault, so `three-candidates.toml --above-dust` pays that. A payment with no candidate, or below dust, costs nothing more.

**What is left.** A payment that 0.6.0 has offered keeps its delayed refund. So does one that is made during a new vault's first upload, or just before a vault is lost.

**Tests.** `TestAPhoneWithNoVaultRecoversAPaymentMadeDuringASpliceFromAnyBackup`, and a rule of the simulator in `refunds.go`.
