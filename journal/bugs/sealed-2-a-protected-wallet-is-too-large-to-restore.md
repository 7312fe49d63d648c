# sealed-2: a protected wallet was too large to restore

Found by the model that tested the vault. With a quota of 4 GiB, a shop had 1,040 MiB in its vault and no alarm, and its restore failed as too large.

**Cause.** The restore bounded the bytes that it downloaded, which are up to four times the rows. The phone knew nothing of that bound.

**Fix.** A restore drops overwritten values as it goes, and bounds only the rows that it holds, at 1 GiB. The phone takes that for its own limit: it counts at most 2 GiB of any quota, and says `protected` only while its rows are known to fit. [The journal](../a-vaults-quota.md) has the arithmetic.

**Tests.** `TestARestoreHoldsEachRowOnceHoweverOftenTheEntriesHaveIt`, and `TestAPhoneThatSaysProtectedOrMayStopCanBeRestored`, whose wallets grow past a lowered limit.

**Cost.** A restore of over 64 MiB copies its rows a few times. At its peak it holds up to 2.5 times the rows.
