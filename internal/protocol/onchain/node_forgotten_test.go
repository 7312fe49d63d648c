package onchain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// openInvoice gives the payee one, and returns what reads its status.
func (w *town) openInvoice() (status func() op.InvoiceStatus) {
	preimage := ln.Preimage{1}
	hash := preimage.Hash()
	shard := w.payee.ShardOf(hash[:])
	require.IsType(w.t, &op.Invoice{}, shard.Ask(&op.AddInvoice{Hash: hash, Preimage: &preimage, Amount: 1000, Expires: w.Now().Add(time.Hour)}))
	return func() op.InvoiceStatus { return shard.Ask(&op.GetInvoice{Hash: hash}).(*op.Invoice).Status }
}

// forgottenChannel has the hub hold a funding back until the payee has forgotten the channel, and returns the hub's end.
func (w *town) forgottenChannel() *rig.End {
	w.dialHub(w.payee)
	channels := []op.NewChannel{{Peer: w.payee.ID, Capacity: rig.Capacity / 2, Push: stake.Msat()}}
	call := w.hub.Call(&op.Open{Key: w.Key(), FeeLimit: ln.MaxMoney, Channels: channels})
	w.Run()
	funding := w.tx(rig.Answer[op.Opened](w.World, call).TxID)
	end := w.Ends(w.hub, w.payee.Node, wire.OutPoint{Hash: funding.TxHash()})
	w.hub.Stop()
	w.Chain.Hold(funding.TxIn[0].PreviousOutPoint)
	w.Mine(2020)
	w.Chain.Release(funding.TxIn[0].PreviousOutPoint)
	w.Mine(3)
	return end
}

func TestTheCloseOfAChannelThatWasForgottenUnfundedChangesNoInvoice(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	end := w.forgottenChannel()
	status := w.openInvoice()
	w.payee.Stop()
	w.Heal()
	w.forceClose(end)
	w.Mine(2)
	w.payee.Wire.Connect()
	w.Mine(1)
	require.NotEmpty(t, recovered(w.payee.Node))
	require.Equal(t, op.InvoiceOpen, status())
}

func TestTheCloseOfAYoungerChannelMakesOpenInvoicesUnknown(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.forgottenChannel()
	w.Heal()
	status := w.openInvoice()
	old := w.payee.Backup()
	w.Open(w.hub, rig.Capacity/2, stake.Msat(), w.payee.Node)
	w.payee.Restore(old)
	w.Heal()
	w.Mine(2)
	require.False(t, halted(w.payee.Node))
	require.Equal(t, op.InvoiceUnknown, status())
}
