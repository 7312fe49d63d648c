# toffer-1, -5, -6 and tclus-2: lesser finds in the first offers, and in overrides

**toffer-1. Fixed.** Messages along an offer's path go through the shard's mailbox, which skipped the bound on a link's unsent bytes. Twenty strangers stopped the payments of a phone on 1 Mbit/s. The mailbox now sends a wallet no more than it would read. [One rule](../sharing-onion-messages.md) has since replaced that.

**toffer-6. Fixed.** An offer's id comes from its key alone, so after a restore from the seed, withdrawing an old offer by its text withdrew a new one. That is now a `conflict`. An expiry past the year 9000 was clamped on reading, which changed the offer's key. It is now refused.

**toffer-5. Gone with format 8.** Features are named only in `init`, and `cluster finalize` renews no connection, so links from format 8 lacked offers. Both formats that this release writes have them, and the manual's further restart is gone. A link from format 9 lacks only joined pushes, until the phone next connects, which is not worth dropping every link for.

**tclus-2. Fixed.** An override for an absent machine also cleared the verdict on an outvoted replica. That replica could then lead, and leave a cheat unpunished. It now does so only if the others report empty disks, as the manual's procedure has them. A first fix read only the reports of a replica that had restarted, and the tester got round it by leaving that machine up.
