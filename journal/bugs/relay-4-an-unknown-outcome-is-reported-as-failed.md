# relay-4: a payment with an undecided part is reported as failed

Found by reading, and shown in the test rig. A multi-part payment kept `outcome_unknown` in the same field as its most useful failure, so a later retryable refusal of another part replaced it.
And a second override repeated a doubtful offer under the same number, whose refusal was taken as the end of the undecided part. Either way the caller heard that its money was back.

The reason now stays with the undecided part, and only a preimage or the chain ends that part.
See `TestALateRefusalDoesNotHideAPartWhoseOutcomeIsUnknown` and `TestASecondOverrideLeavesAnUnknownPaymentUnknown`.
