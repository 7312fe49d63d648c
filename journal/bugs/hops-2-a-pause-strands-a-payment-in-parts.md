# hops-2: a pause stranded a payment in parts

Found in 0.6.0 by the model that tested forwards amid settlements, on the real programs.

**How it showed.** One part met a pause of 1.2 s. The call said `paused` after 61 s, and the other part was held meanwhile.

**Cause.** The payer deleted a way for any failure that had a cause, and emptied an outlet for any refusal.

**Fix.** A failure that will pass only sets its way aside (`payer/passing.go`). See [the design](../one-idea-of-waiting.md).

**Test.** `TestEveryKindOfPaymentMeetsEachSceneAlike`, in the scene "in parts, a pause".

**Cost.** A part may be sent up to six more times.
