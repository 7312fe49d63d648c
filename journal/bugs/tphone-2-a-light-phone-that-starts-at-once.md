# tphone-2 to tphone-4: a light phone that starts at once

A tester found these in [that work](../ready-when-it-opens.md).

**tphone-2 is fixed.** The hub's own payment to an offline phone failed, raised a wake, and asked for a retry in 5 s. `HandleWake` found nothing to wait for, and returned after 2.3 s, so every retry missed it. The hub now holds its own payment by the code that holds a forward, as it already did for a suspended phone. A shorter `retry_after_ms` would only have narrowed the gap. `TestTheHubsOwnPaymentWaitsForASleepingPhoneThroughACrash`.

**tphone-3 is fixed.** Just after `Start`, `GetInfo` gave the stored height and a placeholder feerate with an empty `blind`. `Start` used to wait through that state, so only the groups knew to name it. Both now ask `Sight.Doubt`. `TestInfoSaysThatItIsBlindUntilTheServerHasAnswered`.

**tphone-4 is fixed.** Five runs of headers shared the three minutes in which a server must answer, so a phone on 64 kbit/s could never catch up 10,200 blocks, where 0.5.0 could. Each large answer now begins that time anew. `TestHeadersThatTakeLongerThanSlowestAreStillRead`.
