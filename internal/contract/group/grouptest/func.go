package grouptest

import "time"

// Func is an App that is only its Step.
type Func func(events []any) (wake time.Time)

// Step calls f.
func (f Func) Step(events []any) time.Time { return f(events) }

// Stop does nothing.
func (Func) Stop() {}
