# manual-7, manual-8, manual-10, manual-13, manual-15, manual-17, manual-22, manual-23, fringe-7: pages that contradict each other or the code

**Found by** the model that read the manual against the code.

**Cause.** Each of these changes of behaviour was written into one page, and left out of the others and the API's comments.

**Fix.** The pages now agree with the code. guarantees.md lists bonded HTLCs, two payers in parts, and the trust in a first payment. operations.md has the real times for idle peers. The smaller rows of manual-23 are corrected where they stood. No behaviour changed, so there is no test.

fringe-7, a refusal of the 501st unused address, could not be repeated on a new node, which gives 1,000 with or without a restart. After a restore 500 are skipped, and the seed would find none past the 1,000th, so the refusal is right. coins.md now says so.

manual-20: recovery.md said that a restore costs at most the HTLCs in flight. It now points to the other losses.
