package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func (w *town) startBlind(n *rig.Node) {
	n.Lose(rig.Dead)
	w.outwait(n)
	n.Crash()
	w.Heal()
}

func TestAPhoneThatStartsBlindIsSignedNoPayment(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{HoldFor: 20 * time.Second}, rig.Options{Watchful: true, Alone: true})
	w.startBlind(w.payee.Node)
	p := w.payer.Pay(w.payee, stake.Msat())
	w.Advance(25 * time.Second)
	p.Fails(op.PeerOffline)

	p = w.payer.Pay(w.payee, stake.Msat())
	w.Advance(5 * time.Second)
	w.payee.See()
	w.Advance(5 * time.Second)
	p.Succeeds()
	w.payee.Agree(0)
}

func TestAPhoneThatStartsBlindStillSendsItsPreimage(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	p, _ := w.claimUnheard(stake)
	w.startBlind(w.payee.Node)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}
