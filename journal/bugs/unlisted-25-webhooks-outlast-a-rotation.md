# unlisted-25, manual-24: webhooks outlast a rotation of the admin token

**Found by** the model that read the manual against the code. A thief of the admin token kept its webhook and could forge events after a rotation. Lesser tokens saw secrets in a webhook's query, and a backup left no audit record.

**Cause.** A webhook did not know who had made it, its URL was shown whole, and streams were never recorded.

**Fix.** A webhook stores its issuer, from format 8 on, and is delivered only while that token is accepted. Creating it again with the new token keeps its cursor and changes its secret. Deleting it at the rotation would have lost events. Only the admin sees a query, and `Backup` is recorded. The audit log still loses a built-in token's last 250 ms at a power cut, and leaves out forbidden calls.

A restored node also sent no `gap` for its lost events, since a webhook's cursor is as old as the disk. Each proof of a stale disk now leaves every webhook owed one.

**Cost.** A rotation has one more step for each webhook.

**Test.** `TestAWebhookStopsWithTheAdminTokenThatMadeIt`, `TestABackupIsRecorded`, `TestAWebhookIsSentOneGapForTheEventsOfALostDisk`.
