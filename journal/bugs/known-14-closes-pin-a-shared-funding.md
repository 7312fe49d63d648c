# known-14: closes pin a shared funding

**Known** from the manual. The model that tested the wallet showed that 26 honest new users suffice: their commitments fill the funding's 25 places, so the hub can add no child.

**Fix, for honest peers.** A commitment cannot be mined before its funding. With no HTLC at stake it stays unpublished until then, or for 144 blocks (`awaitsFunding`).

**Test.** `TestACommitmentStaysOffAFundingThatIsNotMined`.

**Cost.** Such a close confirms one block later, and the phone must run once after the funding is mined.

**Left.** A dishonest or older peer can still pin the funding, as it can a splice. Only version 3 transactions bound that, and they allow one child, so a funding could not be shared. A peer can also keep a signed splice open, and its own channel paused; neither was tried.
