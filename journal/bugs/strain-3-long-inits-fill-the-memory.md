# strain-3: an idle stranger holds nearly 1 MB with its `init`

**Found by** the model that tested strain. 2,000 strangers each sent one `init` with 16,400 empty odd records, and the hub grew to 1.9 GB.

**Cause.** The decoder kept a struct for each unknown record, a link kept the whole `init`, and the bounds on input counted bytes on the wire.

**Fix.** After eight unknown records, the decoder keeps the rest as one run of bytes (`lnwire/tlv.go`). Dropping them would have broken the signatures of gossip, which cover them. A link keeps only `Init.Known`, whose size the sender cannot choose. Lists of empty scripts, failures or witness items also grew 12 to 24 times when decoded, so `DecodeSized` counts a list's elements, and the bounds on unread input use that size.

**Cost.** Messages with long lists count for more against a link's 1 MiB.

**Tests.** `TestALinkKeepsLittleOfALongInit`, `TestADecodedMessageHoldsAboutWhatItIsCountedFor`.
