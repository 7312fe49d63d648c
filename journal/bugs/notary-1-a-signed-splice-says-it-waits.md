# notary-1: a signed splice still said what it had waited for

**Found by** the model that checked clients' records. A `pending` splice-out said for 70 blocks that it waited for payments in flight, when it needed a bump. 0.4.0 has it too.

**Cause.** Only a settlement's member cleared the request's reason.

**Fix** (`splicing/request.go`). Every request loses its reason when it becomes `pending`. **Test.** `TestAProposalThatIsRefusedForNowIsMadeAgain`. **Cost.** None.
