# wallet-5: once one piece of change is spent, no bump uses the others

**Found** by the model that tested the wallet: an opening with 77,516,859 sat of its own change could not be bumped for lack of funds.

**Cause.** A child could spend only the outputs of a leaf, and confirmed coins.

**Fix.** It may spend any free output of the family that brings no further arrears. See [wallet-1](wallet-1-each-branch-pays-for-the-parent.md).

**Cost.** None.

**Tests.** `TestABumpUsesAnyFreeChangeOfTheFamily`.
