# tcluster-4: a revocation slows with each splice that a token has made

Found by a model that read the code. Each splice of a named token stores an outflow, and for a token that never meets a limit only `ListTokens` ended those.

**Fix.** The machine that leads the control group reviews them every hour. A revocation now looks up about a day's splices at most, besides the unfinished ones.

**Test.** `TestEndedOutflowsAreForgottenWithNoListing`.

**Cost.** One look-up for each payment or splice of a named token, a day after it.
