# tiller-1: payments that are signed at the upgrade stop a channel for good

**Found by** the model that tested upgrades. A released phone had signed 60 payments that had not reached its hub, at 30 sat/vB, beside 60 that were held. After the upgrade the hub refused them on every connection.
It paid the payee 480,000 sat that it could not collect, and the close left it 697,241 sat down.

**Cause.** The limits of [edges-2](edges-2-a-burst-stops-a-channel.md) applied from the first start, to a signature that was given under the old rules and cannot be taken back.
The same refusal met an old peer's next payment, if more than the limit had been held through the upgrade.

**Fix** (`channel/upgrade.go`). The peer's first commitment after the upgrade may have twice the outputs, and so may the next while each is too crowded for us to take a payment. The excess payments are failed as `busy`.
That ends for good once we offer or take a payment with over 200,000 sat in flight. It does not depend on the peer's release.

**Tests.** `TestABurstThatWasSignedBeforeTheUpgradeIsTaken`, `TestPaymentsThatWereHeldThroughTheUpgradeDoNotGetTheNextRefused`, `TestAnUpgradeExcusesNoBurstOnceThereIsMoreToTake`.

**Tried first.** Exempting any peer that announces allowances would let a cheat choose the day. One flag that the first commitment cleared left the old peer's next payment refused.

**Cost.** A cheat that has signed nothing since the upgrade can use that room too. At first it had no bound, which was [lantern-4](lantern-4-the-upgrade-excuses-any-burst.md).

**Left to edges-2.** A burst of over twice the limit, one that an older peer signs later, or one that crosses a large payment of ours in the first round trip. Upgrading that peer does not restart its channel.
`TestOpenBugABurstOfOverTwiceTheLimitIsRefusedAfterTheUpgrade` shows the first of those, and is expected to fail.
