# toffer-1, -5, -6 and tclus-2: lesser finds in the first offers, and in overrides

**toffer-1. Fixed.** Messages along an offer's path go through the shard's mailbox, which skipped the bound on a link's unsent bytes. Twenty strangers stopped the payments of a phone on 1 Mbit/s. The mailbox now sends a wallet no more than it would read.

**toffer-6. Fixed.** An offer's id comes from its key alone, so after a restore from the seed, withdrawing an old offer by its text withdrew a new one. That is now a `conflict`. An expiry past the year 9000 was clamped on reading, which changed the offer's key. It is now refused.

**toffer-5. Open.** Features are named only in `init`, and `cluster finalize` renews no connection. The manual now has one more rolling restart. Renewing the links gradually would be the fix.

**tclus-2. Fixed.** An override for an absent machine also cleared the verdict on an outvoted replica. That replica could then lead, and leave a cheat unpunished. It now does so only if the others report empty disks, as the manual's procedure has them. A first fix read only the reports of a replica that had restarted, and the tester got round it by leaving that machine up.
