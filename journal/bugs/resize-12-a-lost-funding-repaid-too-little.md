# resize-12, servers-14: the end of a channel whose funding never came

**Found by** the models that tested resizing (resize-12) and chain servers (servers-14).

**resize-12.** A hub whose funding was double-spent repaid the phone's balance without the payments that were in flight. It read the balance from the commitments' log, and a closing channel logs no removal. The debt and the channel's view now go by each HTLC's preimage, as the books do. See `TestALostFundingIsPaidBackWithThePaymentsThatWereInFlight`.

**servers-14.** A light phone gave up a first channel 2,016 blocks after its opening, although only the hub's server had been heard, which hid the funding. It then did not punish. The channel had a rule of its own beside that of `findFunding`, which waits while the phone is blind. Both now use the one. See `TestALightPhoneGivesUpNoFundingOnBlocksThatMayHideIt`.

**Cost.** A blind phone keeps such a channel until it can see.
