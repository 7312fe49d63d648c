# access-5, access-6, access-8, access-9, replicas-12: answers that misstate what a key or a call has done

**Found by** the models that tested access and replicas.

**Cause.** Five small ones. The command line said `unavailable`, which means that no money has moved, when it could not reach the node to ask about a key (access-5). A key of `PayInvoice` did not lead to its hash, so `GetPayment` said `not_found` (access-6). A key that the node made up has no refusals, so every later attempt token was stale (access-8). A key whose address could not be fetched stayed unbound (access-9). A deletion that was repeated after a lost answer found nothing (replicas-12).

**Fix.** A command with `--key` that reaches no node is `no_answer`. A payment's binding keeps its hash. A call with no key ignores its token. A failed fetch keeps the key for that request, from format 8 on. A webhook that existed when the call began counts as deleted by it. Keys that 0.4.0 bound to an invoice still have no hash.

**Cost.** A keyed payment stores 32 more bytes.

**Test.** `TestAKeyThatCannotBeAskedAboutHasNoAnswer`, `TestThePaymentOfAnInvoiceIsFoundByItsKey`, `TestACallWithNoKeyIsNeverStale`, `TestAKeyWhoseFetchHasFailedPaysNoOtherAddress`, `TestADeletionWhoseAnswerWasLostIsDone`.
