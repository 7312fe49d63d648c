# seam-5: a long key ended the lists of payments and the history

Found by the model that tested the lists which 0.6.0's features were not added to. `ListPayments` gave a page token of 262 bytes, and then refused it.

A page token holds a row's key, which since 0.6.0 has its owner's name too, and the limit of 256 bytes had not been raised. The limit is now derived from the longest name and key (`maxRowKey`).
`TestTheLongestKeyAndOwnerFitAPageToken` shows it. It costs nothing.
