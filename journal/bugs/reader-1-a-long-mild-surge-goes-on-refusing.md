# reader-1: a long, mild surge goes on refusing for 20 s after it ends

**Found by** the model that read the changed tests. It shows in the model of admission, and has not been run on the real programs. An earlier bug has the same name.

**How it showed.** In `TestALongSurgeKeepsAdmittedPaymentsFastAndIsSoonOver`, at 1.3 times the capacity for 50 s, 0.6.0 allowed under 175 refusals from 5 s after the surge. Since [the line was shortened](limits-4-the-line-is-too-long-and-leaks.md) there are 1,740, until about 20 s after it. No payment is abandoned.

**Cause.** An excess of under 30% is served in order of age, so new payments wait behind the backlog.

**It is open.** The old assertion was not wrong, and the test was loosened to fit that trade. It now bounds the count at 2,000, and allows no refusal in the surge's first 30 s.
