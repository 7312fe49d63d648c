# grafts-4: closed unpaid channels keep new users out for 100 more blocks

**Found by** the model that tested this round's last fixes. The operator had closed them, and their money was spendable.

**Cause.** They counted until the shard forgot them, and not, as the manual says, until the close was final.

**Fix.** The shard tells the control group when such a channel is `closed`, and a new leader does not name it again.

**Test.** `TestAnUnpaidChannelCountsNoLongerOnceItIsClosed`. **Cost.** None.
