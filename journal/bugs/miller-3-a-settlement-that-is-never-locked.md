# miller-3: a peer that never locks or buries a settlement raises no alarm

**Found by** the model that tested settlements. After 414 blocks a splice-in was still pending, and a cooperative close hung.

**Cause.** The alarm left out all settlements, since a member may sleep.

**Fix** (`splicing/stuck.go`). It leaves out only a peer that is offline or has connected in the last 6 blocks, and also covers dead candidates. A request that waits behind it fails 144 blocks later.

**Tests.** `TestAPeerThatNeverLocksOrBuriesRaisesAnAlarm`.

**Cost.** None. A phone that never stays connected for 6 blocks gets no such alarm.
