package clitest

import (
	"os"
	"path/filepath"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Cheat is a stopped phone whose data directory holds a revoked commitment.
type Cheat struct {
	*Machine
	ChannelID string
}

// CheatsBalance is what that commitment gives it, in satoshis.
const CheatsBalance = 400_000

// NewCheat has a running hub open a channel to a new phone. The phone spends most of its balance, and goes back to a copy from before.
func NewCheat(hub *Machine) Cheat {
	m := hub.InitNode("cheat", 1)[0]
	Start(m)
	hub.Fund(5_000_000)
	hub.Mine(3, hub)
	m.Text("connect", hub.ID+"@"+Answer[pb.GetInfoResponse](hub, "info").Addresses[0])
	opened := Answer[pb.OpenChannelsResponse](hub, "open", m.ID, "1000000sat", "--push", "400000sat")
	hub.Broadcast(opened.Txid)
	hub.Mine(3, hub, m)
	c := Cheat{m, hub.Channel(opened.Channels[0]).ChannelId}
	atRest := func() bool { return AtRest(m.Channel(c.ChannelID)) && AtRest(hub.Channel(c.ChannelID)) }
	m.Until("the channel is open", atRest)

	data, old := filepath.Join(m.Dir, "data"), filepath.Join(m.Root, "cheats-copy")
	m.Kill()
	require.NoError(m, os.CopyFS(old, os.DirFS(data)))
	Start(m)
	m.Until("the phone is back", atRest)
	require.Zero(m, m.Insist("keysend", hub.ID, "300000sat", "--key", "spent", "--json").Status)
	m.Until("the payment is over", atRest)
	m.Kill()
	require.NoError(m, os.RemoveAll(data))
	require.NoError(m, os.Rename(old, data))
	m.LoseMark()
	return c
}

// Publish has the revoked commitment mined, and returns the cheat's output. The phone must be unable to reach its hub.
func (c Cheat) Publish() (balance wire.OutPoint) {
	Start(c.Machine)
	c.Text("close", c.ChannelID, "--force", "--accept-risk")
	var txid string
	c.Until("the commitment is signed", func() bool {
		txid = c.Channel(c.ChannelID).ClosingTxid
		return txid != ""
	})
	c.Broadcast(txid)
	c.Kill()
	tx := c.Tx(txid)
	c.Mine(1)
	for i, out := range tx.TxOut {
		if out.Value == CheatsBalance {
			return wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)}
		}
	}
	c.Fatal("the commitment lacks the cheat's balance")
	return balance
}

// MinePenalty waits until the mempool has a spend of an output, mines that, and returns what it pays out.
func (w *World) MinePenalty(of wire.OutPoint) (swept int64) {
	w.Until("the penalty is in the mempool", func() bool {
		for _, txid := range w.Mempool() {
			if tx := w.Tx(txid); tx.TxIn[0].PreviousOutPoint == of {
				swept = tx.TxOut[0].Value
			}
		}
		return swept > 0
	})
	w.Mine(1)
	return swept
}
