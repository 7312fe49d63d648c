# reel-2: a second resume closes a channel that had no payment

Found by the model that tested the fixes for restores. A phone was resumed, lost again within a second while its vault was slow, and resumed once more. Its channel was force-closed.

**Cause.** The empty commitments that a resumed phone signs ran ahead of the vault, as a payment's do. So the hub had numbers that the vault lacked.

**Fix.** The channel raises `events.Outran` for each, and the shard fences, so the signature leaves only once the vault has its record.

**Test.** `TestTheEmptyCommitmentsOfAResumedPhoneWaitForItsVault`.

**Cost.** After a resume, incoming payments are refused for nine more round trips to the vault.
