//go:build !race

// These sweeps run on one goroutine, so the race detector would only make them slow.

package books_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// finish follows a fault. The payer repeats its call, as a client does that has had no answer or a retryable failure.
func (a *arrival) finish() {
	a.T.Helper()
	a.Heal()
	a.Advance(5 * time.Second)
	a.send()
	for i := 0; i < 12 && a.status() != op.InvoicePaid; i++ {
		a.windDown(1)
	}
	a.paidOnce(1)
}

func TestAnArrivalSurvivesAFaultAtEveryTurn(t *testing.T) {
	for name, fault := range map[string]func(*arrival){
		"the hub crashes":              func(a *arrival) { a.hub.Crash() },
		"the phone crashes":            func(a *arrival) { a.phone.Crash() },
		"the link is cut":              func(a *arrival) { a.phone.Wire.Cut() },
		"the payee's shard fails over": func(a *arrival) { a.hub.Failover(a.phone.Far.Shard()) },
		"the control group fails over": func(a *arrival) { a.hub.Failover(a.hub.Control()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 50, func(t *testing.T, n int) bool {
				a := newArrival(t, rig.Options{}, rig.Options{Alone: true})
				struck := a.AtTurn(n, func() { fault(a) })
				a.send()
				a.BeforeTurn = nil
				a.finish()
				return *struck
			})
		})
	}
}

func TestAnArrivalSurvivesAMoveOfItsSlotAtEveryTurn(t *testing.T) {
	t.Parallel()
	rig.SweepSplits(t, 50, func(t *testing.T, split *rig.Split) {
		a := newArrival(t, rig.Options{OldIDs: split.OldIDs}, rig.Options{})
		split.Arm(a.hub, a.hub.SlotsOf(a.phone.Node))
		a.send()
		split.Finish()
		a.finish()
	})
}

func TestAnArrivalSurvivesACloseAtEveryMessage(t *testing.T) {
	for name, closer := range map[string]func(*arrival) (e *rig.End, force bool){
		"the hub forces":   func(a *arrival) (*rig.End, bool) { return a.phone.Far, true },
		"the phone forces": func(a *arrival) (*rig.End, bool) { return a.phone, true },
		"the phone asks":   func(a *arrival) (*rig.End, bool) { return a.phone, false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 15, func(t *testing.T, n int) bool {
				a := newArrival(t, rig.Options{}, rig.Options{})
				struck := a.AtMessage(n, func() {
					e, force := closer(a)
					e.Call(&op.Close{Channel: e.Alias, Force: force})
				})
				a.send()
				if !*struck {
					return false
				}
				a.windDown(8)
				if slices.ContainsFunc(rig.Sent[*lnwire.ArrivalResult](a.phone.Far.Out), func(m *lnwire.ArrivalResult) bool { return m.Collected }) {
					a.paidOnce(len(a.phone.Channels()))
				} else {
					a.paidBySecondChannel()
				}
				return true
			})
		})
	}
}
