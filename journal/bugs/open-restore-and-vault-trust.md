# open-restore and vault-trust: what a vault leaves

Both are limits of [the design](../vault.md), and were known before it was built.

**open-restore.** A phone that is lost while a payment is ahead of its vault leaves a state that the hub can prove stale, which costs a force-close. Ending that takes a wait at every step of a payment, which doubled the median.
A dishonest hub can agree with the state instead. The count of 8 revocations keeps the phone from publishing a revoked commitment, but it cannot punish a commitment that only the lost device had signed.

**vault-trust.** A phone that went on without its vault would make the seal false, so it stops paying. And no client can tell a store that has gone back from one that has not, unless the client remembers, which a new device does not.

Tests: `TestAnOpenWalletResumesOnlyWithConsentAndWithholdsItsCommitment` and `TestAWalletStopsPayingWithoutItsVaultAndRefillsOneThatHasLostIt` show the behaviour that is intended. Neither limit has a test that is expected to fail.
