package channel

import (
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
)

// The events of a close that has forwards which are younger than the disk.
type (
	// PaidOut says that the peer has claimed the outgoing HTLC of one.
	PaidOut onchain.PaidOut
	// FoundPayer names an incoming HTLC with the hash of one. Resolve answers it, if it is to be collected.
	FoundPayer struct {
		ID     uint64
		Hash   ln.Hash
		Amount ln.Sat
	}
)

func (*PaidOut) event()    {}
func (*FoundPayer) event() {}

// youngerID, plus the index of its output, is the id that the switch knows such an incoming HTLC by.
const youngerID = 1 << 63

func (r *resolver) passYounger(act *onchain.Result) {
	c := r.c
	for i := range act.PaidOut {
		c.raise((*PaidOut)(&act.PaidOut[i]))
	}
	for _, y := range act.Younger {
		c.raise(&FoundPayer{ID: youngerID + uint64(y.Index), Hash: y.Hash, Amount: y.Amount})
	}
	if act.Missed > 0 {
		c.Closing.Shortfalls = append(c.Closing.Shortfalls, shortfall{Height: act.Status.Height, Amount: act.Missed.Msat()})
		c.prolongAlarm()
	}
}
