# bolts-15: `lnurl-server` keeps its old certificate

Found by the model that tested offers and addresses. The server read its certificate once, so every address failed when that expired.

**Fix.** It follows its files as the API does, with the log of [upkeep-11](upkeep-11-a-renewed-certificate-is-ignored-in-silence.md). It takes a key of any mode, as it did before.

**Test.** `TestAnAddressServerServesARenewedCertificate`.
