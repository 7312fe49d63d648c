# street-6: a clock that is 12 minutes slow shuts a wallet's address

Found by the model that tested against other wallets' servers. The invoice for a payer lasts 10 minutes, and was dated by the phone's clock, so it had expired before it was made.

**Fix.** `invoice_request` has the hub's time, and the invoice's text is dated no earlier. The wallet still counts its 10 minutes by its own clock, so a hub that lies about the time keeps nothing payable for longer.

**Test.** `TestAnAddressesInvoiceIsPayableThoughTheWalletsClockIsSlow`.

**Cost.** Six bytes in a request. Both ends need this release. A request for an offer's invoice comes from the payer and has no time, so a clock that is over an hour slow still shuts a wallet's offers.
