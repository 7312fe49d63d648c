# seeds-9100082: the simulator held a prepaid claim to the wrong node's estimate

**Found by** a sweep of the simulator, in seeds 9100082 and 9100321 of any corner. A phone paid 4,107 sat for a claim where the market asked 909.

**Cause.** The check was wrong. The claim was prepaid, at three times the *payer's* estimate, and that hub estimated half too much. The check allowed four times the phone's.

**Fix.** A prepaid claim is held to the same four times the estimate of either end. Every other claim is checked as before. Both seeds then pass on the commit where they failed.
