# known-14: closes pin a shared funding

**Known** from the manual. The model that tested the wallet showed that 26 honest new users suffice: their commitments fill the funding's 25 places, so the hub can add no child.

**Fix, for honest peers.** A commitment cannot be mined before its funding. With no HTLC at stake it stays unpublished until then, or for 144 blocks (`awaitsFunding`).

**Test.** `TestACommitmentStaysOffAFundingThatIsNotMined`.

**Cost.** Such a close confirms one block later, and the phone must run once after the funding is mined.

A dishonest or older peer can still pin the funding: see [what was given up](known-14-a-peer-pins-or-keeps-open-a-splice.md#given-up).
