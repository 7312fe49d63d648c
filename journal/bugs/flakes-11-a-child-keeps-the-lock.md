# flakes-11: a phone that has just stopped cannot start again, if its app is starting another program

**Found** in a run of `.ci/run`: `TestAPhoneIsNotUnneededUntilItHasHeardItsHub` failed with "cannot lock the data directory". Rank 4, and a bug of the product.

**Cause.** The lock on the folder was given up by closing its descriptor. A child process has a copy of that from its fork to its exec, and the lock lasts as long as any copy.
Tests beside this one start programs, as an app may. This is by reading: the failure itself came once.

**Fix** (`store/lock.go`). The folder is unlocked before it is closed.

**Test.** `TestAFolderIsFreeOnceClosedThoughAChildHasItsDescriptor`. **Cost.** None.
