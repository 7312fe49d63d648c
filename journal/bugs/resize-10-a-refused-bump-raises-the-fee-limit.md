# resize-10: a refused bump still raised the request's fee limit

**Found by** the model that tested resizing. The peer's own bump then cost 6,200 sat under a limit of 1,000.

**Cause.** `Bump` wrote the limit before anything was planned.

**Fix.** The limit stays in the bump. Only our own replacement is planned with it, and the request gets it when that is signed. A bump that is aborted after that gives the old one back.

**Test.** `TestARefusedBumpLeavesTheFeeLimit`.
