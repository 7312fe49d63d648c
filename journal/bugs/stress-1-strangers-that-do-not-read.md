# stress-1: 300 strangers that do not read hold a hub at 8 GB

**Found by** the model that tested size and load.

**How it showed.** Each link held 27 MB of answers for as long as it pinged.

**Cause.** Output and input were bounded for each link, and node ids are free. An LSPS answer also echoed its id at six times the size.

**Fix.** All links' unread output is at most 64 MiB. Past that the links with the most bytes for the longest time are cut. Past 32 MiB of unread input
each link has 16 KiB or one message. The kernel holds 64 KiB unsent for a link, and answers do not escape HTML. The same scene ends at 100 MB.

**Tests.** `TestPeersThatDoNotReadAreBoundedInSum`, `TestABurstOutlastsSmallerBacklogsThatAreOld`, `TestUnreadInputIsBoundedInSumAndLetsANewcomerIn`.

**Not chosen.** Cutting the largest holder: a crowd with 15 kB each would have an honest burst cut. A limit on the time without progress: a peer can
read a byte at a time.

**Cost.** One shared atomic counter for each delivery.

**Left.** The flood's garbage still takes the heap to its usual headroom for a moment, 2.2 GB with 8 threads. Each link can hold a message of 64 KiB
that is partly read.
