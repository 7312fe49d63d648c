# signing-5: a peer's relative time lock kept the coin of a splice-in

**Found by** the model that tested signatures. The peer joined with a sequence of 65,535, and the signed splice could not be mined.

**Cause.** A standard splice checked only that a sequence allows replacement, and a complete candidate with confirmed coins was never recalled.

**Fix.** An input with a lock of more than one block is refused, the shared one too. Our coins are spent back from an overdue candidate with such a lock that 0.4.0 has signed. Recalling every overdue candidate was dropped, since that would cancel a splice whose owner chose a low fee.

**Test.** `TestASpliceWithATimeLockIsRefused`.
