# flakes-10: the tests of penalties on btcd fail now and then

**Found** in a run of `.ci/run`, and once before it: "gave up waiting until the revoked commitment is published".

**Cause.** The cheat is our own phone, on a copy of its old disk. A copy is a sign of a restore, so it rightly waits 60 s for its peer after the last burst of blocks. The test waits 60 s too, and passed only because it began a moment later.
My first guess was the host's load. The passing runs gave it away: each took 66 s.

**Fix, in the scene.** The phone goes on with the copy, and cheats with its original files, which bear no such sign. No limit or assertion changed, and each test takes 6 s.

**Its kind.** With every wait of `clitest` timed, on a loaded host, no other took over 12 s of its 60.
