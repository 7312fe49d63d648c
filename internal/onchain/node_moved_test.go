package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

// movedSinceACopy returns a hub's disk that has a held forward, and lacks the latest commitments of both its channels.
func movedSinceACopy(t *testing.T) (*town, *rig.Payment, rig.Disk) {
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	p, _ := w.hold(stake)
	w.Advance(3 * time.Second)
	old := w.hub.Backup()
	for _, e := range []*rig.End{w.payer, w.payee} {
		e.Far.Pay(e, 1000).Succeeds()
	}
	w.Advance(3 * time.Second)
	return w, p, old
}

// settlesUnheard has the payee settle just after the hub's disk has gone back.
func (w *town) settlesUnheard(p *rig.Payment, old rig.Disk) {
	w.hub.RestoreCopy(old)
	p.Settle()
	w.Run()
}

// hubIsShort mines past every deadline, and reports whether the hub has paid the payee without collecting from the payer.
func (w *town) hubIsShort(p *rig.Payment) bool {
	w.Mine(320)
	require.Equal(w.t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	return w.worth(w.hub) < w.opening[w.hub]-stake/2
}
