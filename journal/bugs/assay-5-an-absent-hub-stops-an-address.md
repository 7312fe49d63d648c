# assay-5: while a second hub was away, a resumed wallet's Lightning address gave no invoice

Found by the model that tested the fixes of keys and restores. It has the cause and the fix of [assay-2](assay-2-an-absent-hub-makes-another-close.md). Such invoices are made again, and `TestAnInvoiceFromAfterTheRestoreExpiresWhileAHubIsAway` shows that they do not pile up.
