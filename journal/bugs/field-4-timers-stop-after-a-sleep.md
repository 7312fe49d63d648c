# field-4: a new user's timers stop after the device has slept

**Found** by the model that tested in the field: a phone with no channel slept past an invoice's expiry, and then calls got no answer at their deadlines.

**Cause.** The worker sets its timer again only for a wake that is sooner than its alarm. An expiry has no monotonic reading, so the two were compared by the wall clock. After the sleep
the alarm was in the past by that clock, while the timer still had an hour of running time to go.

**Fix.** The alarm is kept by the monotonic clock, as the timer is (`replica/alarm.go`). It costs nothing.

**The same elsewhere.** `group.Sooner` and the two heaps of wakes compare dates with monotonic times too, so a date that passed in a sleep waited behind a timer from before it. Such a timer shows in its two readings
(`group/sleep.go`), and whoever holds one is stepped each second until it is over. That also follows a step forward of the wall clock.

**Tests.** `TestATimerSetForADateGivesWayAfterASleep`, `TestADateDoesNotWaitBehindATimerFromBeforeASleep`, `TestNoChannelsDateWaitsBehindATimerFromBeforeASleep`, and `field/timers_stop_after_a_sleep.py`.
