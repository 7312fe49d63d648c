# wallet-10: a node stays blind beside a sound fallback

**Found by** the model that tested the wallet.

**How it showed.** A server that had gone back, or hung only on blocks, stayed in use. One that hung held a start for 30 s.

**Cause.** The choice rested on two calls of its own, and never heard of the follower's failures.

**Fix.** A failed poll, or a download with no byte for 4 s, leaves the server for one that has our height and has not failed in the last minute. At a
start each has 4 s, and those that were only slow get a second try with no hurry.

**Tests.** `TestAServerThatFailsOnlyTheNodeIsLeft`. The start is shown by the script alone.
