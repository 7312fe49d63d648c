# unlisted-37: a restored hub used settlement numbers again

**Found by** the model that listed the known bugs of 0.4.0.

**How it showed.** After `recover`, a settlement that was younger than the backup was `not_found`. Its number then went to another, so a caller could read or bump the wrong one.

**Cause.** The count went back with the disk.

**Fix.** After any proof of lost records, or a restore from the seed, the next number is the Unix time (`settlement/numbers.go`). A call about a skipped number gets `outcome_unknown`. A fixed jump would not do, since the same backup can be restored twice.

**Test.** `TestARestoredHubGivesNoSettlementTheNumberOfALostOne`. **Cost.** The numbers then have ten digits. It needs format 8, because 0.4.0 cannot list numbers with a gap.

A lost forward that was dust has [its own entry](unlisted-37-a-lost-forward-that-was-dust.md).
