# gate-3, gate-4, gate-5: faults in ending webhooks with their admin token

**Found by** the model that attacked the fix of unlisted-25. A restore stopped every webhook, one of 0.4.0 kept its secret through a rotation, and the audit log showed a hidden query.

**Cause.** A restore writes a new admin token, which looked like a rotation. A webhook with no issuer never got one. The query was hidden only in `GetWebhooks`.

**Fix.** A webhook's sender gives it the oldest accepted token if it has none, as soon as the format is 8. A restore clears the issuers, but for those of webhooks that a rotation had stopped. A record of `CreateWebhook` loses the query when it is made and when it is listed.

**Cost.** A backup from before a rotation brings back the webhooks that ran then.

**Test.** `TestARestoreFreesTheWebhooksThatNoRotationHadStopped`, `TestAWebhookWithNoIssuerIsAdoptedByTheOlderAdminToken`, `TestAWebhookStopsWithTheAdminTokenThatMadeIt`.
