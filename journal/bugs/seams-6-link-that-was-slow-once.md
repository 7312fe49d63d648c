# seams-6: a link that was slow when it connected has its first standard splice refused

**Found by** the model that tested the fixes of splices and closes. The same call then succeeded.

**Cause.** After its first three pings a link was timed again only when somebody asked, and that caller got the old answer.

**Fix** (`peer/roundtrip.go`). A slow link is timed again by itself, after waits that double from 1 s to 30 s, until it is quick.

**Not chosen.** Forgetting old samples, which would accept a splice on a link that is still too slow.

**Test.** `TestASlowLinkIsTimedAgainUnasked`. **Cost.** A ping every 30 s on a link of over 400 ms, if the peer can splice. A recovery can go unseen for that long.
