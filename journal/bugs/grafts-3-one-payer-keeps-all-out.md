# grafts-3: one payer keeps all new users out of a hub with a small wallet

**Found by** the model that tested this round's last fixes. The fix of [known-22](known-22-stranger-ties-up-coins.md) made it. With 16,000,000 sat, two refused payments tied up over a quarter.

**Cause.** A payer is stopped once an eighth is tied up, and its last channel could take all of the eighth that is kept for others.

**Fix.** The quarter binds other payers only if the unpaid channels came by more than one.

**Not taken.** To count the channel that is asked for would have an honest crowd at a small wallet go one at a time, and would not help where one channel is over a quarter.

**Test.** `TestOnePayersLargeChannelsKeepNoOtherPayerOut`. **Cost.** A small wallet can have one more channel unpaid. While that is, all other new users wait.
