package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAWithdrawnOfferStaysSoAfterARestore(t *testing.T) {
	for name, restore := range map[string]func(n *rig.Node, before, after rig.Disk){
		"a backup that has the offer": func(n *rig.Node, _, after rig.Disk) { n.RollBack(after) },
		"one that lacks it":           func(n *rig.Node, before, _ rig.Disk) { n.RollBack(before) },
		"the seed":                    func(n *rig.Node, _, _ rig.Disk) { n.RestoreSeed(1) },
	} {
		for when, offline := range map[string]bool{"online": false, "offline": true} {
			t.Run(name+", withdrawn "+when, func(t *testing.T) {
				a := newArrival(t, waking, rig.Options{})
				n := a.phone.Node
				a.setPolicy(n, paysTheFee)
				before := n.Backup()
				row, withdrawn := a.createOffer(n, op.CreateOffer{Key: "withdrawn"})
				_, kept := a.createOffer(n, op.CreateOffer{Key: "kept"})
				after := n.Backup()
				if offline {
					a.phone.Wire.Cut()
				}
				a.ask(n, &op.WithdrawOffer{ID: row.ID})
				if offline {
					n.Crash()
					a.phone.Wire.Connect()
				}
				a.Advance(time.Second)
				for range 2 { // The first must not wipe the hub's backup.
					restore(n, before, after)
					n.Recover()
					a.phone.Wire.Reconnect()
					a.Advance(time.Second)
					a.setPolicy(n, paysTheFee)
					require.Contains(t, a.answerOf(n, withdrawn, firstAmount, "").(*op.OfferAnswer).Refusal, "withdrawn")
					require.Empty(t, a.answerOf(n, kept, firstAmount, "").(*op.OfferAnswer).Refusal)
				}
				for _, listed := range a.ask(n, &op.ListOffers{}).(*op.Offers).Offers {
					require.NotEmpty(t, listed.Text)
				}
				require.Equal(t, row.Text, a.ask(n, &op.WithdrawOffer{Text: row.Text}).(*op.Offer).Text)
			})
		}
	}
}

func TestWithdrawalsPastTheHubsQuotaOutlastARestoreInTheSameBlock(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n := a.phone.Node
	a.setPolicy(n, paysTheFee)
	var last *bolt12.Offer
	for range 200 {
		var row *op.Offer
		row, last = a.createOffer(n, op.CreateOffer{Key: a.Key()})
		a.ask(n, &op.WithdrawOffer{ID: row.ID})
	}
	a.Advance(time.Second)
	n.RestoreSeed(1)
	a.phone.Wire.Reconnect()
	a.Advance(time.Second)
	a.setPolicy(n, paysTheFee)
	require.Contains(t, a.answerOf(n, last, firstAmount, "").(*op.OfferAnswer).Refusal, "withdrawn")
}

func TestOpenBugAnOfferThatWasWithdrawnOfflineComesBack(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n := a.phone.Node
	a.setPolicy(n, paysTheFee)
	row, offer := a.createOffer(n, op.CreateOffer{Key: "k"})
	a.phone.Wire.Cut()
	a.ask(n, &op.WithdrawOffer{ID: row.ID})
	n.RestoreSeed(1)
	a.phone.Wire.Connect()
	a.Advance(time.Second)
	a.setPolicy(n, paysTheFee)
	openbugs.Expect(t, "roll-17", a.answerOf(n, offer, firstAmount, "").(*op.OfferAnswer).Refusal != "", "a withdrawn offer is refused")
}
