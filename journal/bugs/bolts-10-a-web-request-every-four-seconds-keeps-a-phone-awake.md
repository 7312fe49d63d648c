# bolts-10: a web request every four seconds kept a phone awake

Found by the model that tested offers and addresses.

**How it showed.** Requests to its Lightning address kept each of its runs from ending before the deadline.

**Cause.** Each invoice gave its payer a new turn of 5 s.

**Fix.** Payers' turns end within 10 s of the first, and the next begin a minute after it, or at the next start or resumption (`seller.awaitPayer`). That holds for offers too.

**Test.** `TestRequestsForInvoicesDoNotKeepAWalletRunning`.

**Cost.** A payer who asks later in that minute may need a second wake.
