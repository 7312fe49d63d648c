# timeline-1: the history counted a payment twice when a new channel delivered it

**Found by** a test of real programs, which closed a channel while a payment was `arriving`. The history had a receipt and an opening for the same 891,000 sat.

**Cause.** An opening counted all of the wallet's first balance, also where that repays an invoice. The same held for a reversed receipt that is repaid.
A trampoline's refund had the like fault: it lowered its payment, and was listed as a receipt too.

**Fix.** A channel's start records how much of its balance repays invoices, and the opening leaves that out. A payment records how much came back as a keysend, and the history leaves that to the receipt.
Listing no receipt for a refund was the other choice, but any peer can label a keysend as one, and the invoice does not record whether it lowered a payment.

**Not changed.** The repayment of a channel whose funding was double-spent names no invoices. Its opening is a gain that makes good a loss, which only the export lists.
