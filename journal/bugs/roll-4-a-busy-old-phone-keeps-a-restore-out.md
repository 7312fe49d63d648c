# roll-4 and sealed-7: a phone in use kept its owner's restore out

Found by the models that went through the known issues and tested the vault. While the old phone paid or was paid four times a second, five restores in a row failed as `busy`.

**Cause.** A claim names the head that it has read, which takes three round trips, and nothing stopped the old phone meanwhile.

**Fix.** A restore that has missed the head once asks the vault for a *hold*. For 10 s that refuses every write but a claim and the seal of an open head. The hold is in the account, so it binds every front, and it needs nothing of the old phone.
A write that had read the account just before can undo it. The restore then asks again, up to five times.

| Option | Why not |
| --- | --- |
| The old phone writes nothing once it is asked | A phone of 0.6.0 would not, and a sealed one is never asked |
| Hold at every request to seal | `ReadVault` promises to change nothing, and would stop a till for 10 s |
| A claim that names no head | The new phone would have the wallet before it knew what state it gets, or whether that is sealed |

**Tests.** `TestADeviceThatKeepsWritingDoesNotKeepItsSuccessorOut`, and the rule `claims` of `TestEveryStoreKeepsTheRules`.

**Cost.** One write in the vault. A restore that gives up after a hold leaves the old phone detached for up to 10 s. A vault of 0.6.0 ignores the request.
