package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// TestStoredFormatsMidway finishes all that each release left under way when it was killed.
func TestStoredFormatsMidway(t *testing.T) {
	t.Parallel()
	dirs, _ := filepath.Glob("testdata/format*")
	for _, format := range releasedFormats {
		require.Contains(t, dirs, pinnedData(format))
	}
	for _, dir := range dirs {
		t.Run(filepath.Base(dir), func(t *testing.T) {
			t.Parallel()
			w := newMidway(t, "", "")
			w.finish(dir)
			for _, m := range w.machines() {
				require.Equal(t, store.FormatVersion, formatOf(m))
			}
		})
	}
}

// Their aliases name no slot, and all that is under way must find them on shards that the release never had.
func TestStoredFormatsAreSplitMidway(t *testing.T) {
	t.Parallel()
	for _, format := range releasedFormats {
		t.Run(fmt.Sprint("format", format), func(t *testing.T) {
			t.Parallel()
			w := newMidway(t, "", "")
			w.finish(pinnedData(format), func() {
				for i, shard := range []string{"0", "1", "0", "1", "2", "3"} {
					r := w.anyHub().Insist("cluster", "split", shard, "--key", fmt.Sprint("split ", i), "--wait", "--timeout", "3m")
					require.Zero(t, r.Status, r.Stderr)
				}
			})
		})
	}
}

// finish makes the changes once the nodes have started, and before they meet.
func (w *midway) finish(dir string, changes ...func()) {
	restoreStored(w.World, dir, w.machines())
	text, err := os.ReadFile(filepath.Join(dir, revokedsFile))
	require.NoError(w, err)
	revoked := strings.Fields(string(text))
	// With no reserve she would send back the HTLC that she has yet to hear of, since it has no prepaid claim.
	w.named["erin"].Edit("spliced.toml", "anchor_reserve_sat = 0", "anchor_reserve_sat = 80000")
	// The settings are not pinned, and those that the releases wrote name their expiry delta.
	for _, m := range w.hub {
		if m.Program == "" {
			m.Edit("spliced.toml", "expiry_delta_blocks = 144", "expiry_delta_blocks = 80")
		}
	}

	// The second start reads what the first has made of the old records, among those that it has not touched.
	clitest.Start(w.machines()...)
	w.takeStock()
	for _, m := range w.machines() {
		m.Kill()
	}
	clitest.Start(w.machines()...)
	for _, change := range changes {
		change()
	}
	w.takeStock()
	w.connect(w.phones()...)
	w.finishPayments()
	w.finishSplices()
	w.finishCloses(parseTx(w.World, revoked[0]))
	w.checkBooks()
	for _, m := range w.hub {
		m.Stop(syscall.SIGTERM)
	}
	w.punishHub(parseTx(w.World, revoked[1]))
}

// takeStock checks what the nodes show before they meet.
func (w *midway) takeStock() {
	for _, p := range w.phones() {
		p.ID = clitest.Answer[pb.GetInfoResponse](p.Machine, "info").NodeId
		p.channelID = clitest.Answer[pb.ListChannelsResponse](p.Machine, "channels").Channels[0].ChannelId
	}
	for _, t := range slices.Concat(checkpointHolds, logHolds, closeHolds) {
		require.Equal(w, pb.InvoiceStatus_INVOICE_STATUS_HELD, w.invoice(t, hashOf(t.preimage())).Status, t)
		require.Equal(w, pb.PaymentStatus_PAYMENT_STATUS_PENDING, w.payment(t).GetStatus(), t)
	}
	// The mempool was not kept, so the nodes must broadcast what they stored.
	for _, name := range []string{"alice", "bob", "carol"} {
		p := w.named[name]
		w.Broadcast(candidate(p, 2))
		require.Len(w, w.anyHub().Channel(p.channelID).Candidates, 2)
	}
	w.named["dave"].LastSplice(pb.SpliceStatus_SPLICE_STATUS_QUEUED)
	w.both(w.named["frank"], "closing", func(c *pb.Channel) bool { return c.Status == pb.ChannelStatus_CHANNEL_STATUS_FORCE_CLOSING })
}

func (w *midway) finishPayments() {
	phones := w.phones()
	for i, p := range phones {
		past := clitest.Answer[pb.GetPaymentResponse](p.Machine, "payment", "--keysend-key", fmt.Sprint("tip ", midHistory)).Payment
		w.paid(p, phones[(i+1)%len(phones)], 1000*midHistory, past)
	}
	holds := slices.Concat(checkpointHolds, logHolds)
	for _, t := range slices.Concat(holds, closeHolds) {
		w.end(t)
	}
	w.book(slices.Concat(holds, revokedHolds, []transfer{owedHold, parkedKeysend, unheardKeysend, unsignedKeysend, unansweredKeysend})...)

	// These sign on the stored candidates, and revoke against the stored secrets.
	open := slices.DeleteFunc(phones, func(p *phone) bool { return p == w.named["frank"] })
	for i, p := range open {
		w.tip(p, open[(i+1)%len(open)], int64(5_000+i))
	}
	closing := w.Tx(w.anyHub().Channel(w.named["frank"].channelID).ClosingTxid)
	w.Until("the three settled HTLCs are claimed", func() bool { return w.claimed(closing) == 3 })
}

// claimed counts the settled HTLCs of frank's commitment that are spent, in a block or the mempool.
func (w *midway) claimed(commitment *wire.MsgTx) (n int) {
	for i, out := range commitment.TxOut {
		htlc := slices.ContainsFunc(closeHolds, func(t transfer) bool { return t.fate == settled && out.Value/1000 == t.sat/1000 })
		if htlc && len(w.Sim.Spenders(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(i)})) > 0 {
			n++
		}
	}
	return n
}

// resized waits for a phone's request to lock in the given transaction, and enters it. It returns the phone's fee.
func (l *life) resized(p *phone, txid string, sat int64) (fee int64) {
	locked := p.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	require.Equal(l, []any{txid, sat}, []any{locked.Txid, locked.AmountSat}, p.Dir)
	p.wallet -= sat
	if sat < 0 {
		sat -= locked.FeeSat
	} else {
		p.wallet -= locked.FeeSat
	}
	p.capacity, p.local = p.capacity+sat, p.local+1000*sat
	return locked.FeeSat
}

func (w *midway) finishSplices() {
	carol, dave := w.named["carol"], w.named["dave"]
	// A further bump needs the coins and terms that were stored.
	id := clitest.Answer[pb.ListSettlementsResponse](w.anyHub(), "settlement", "list").Settlements[0].SettlementId
	w.anyHub().Text("settlement", "bump", fmt.Sprint(id), "--sat-per-vbyte", "30")
	settlement := w.waitForTransaction(3).Transactions[2].Txid
	w.Broadcast(settlement)
	carol.Text("splice", "bump", carol.channelID, "--sat-per-vbyte", "20")
	standard := candidate(carol, 3)
	w.Broadcast(standard)
	w.Mine(chain.FinalDepth, w.machines()...)
	w.resized(w.alice, settlement, settledIn)
	w.resized(w.bob, settlement, -settledOut)
	require.Equal(w, w.Fee(w.Tx(standard)), w.resized(carol, standard, standardIn))
	w.Until("the settlement is locked", func() bool {
		return len(clitest.Answer[pb.ListSettlementsResponse](w.anyHub(), "settlement", "list", "--open").Settlements) == 0
	})

	w.requested(1)
	w.anyHub().Text("settlement", "run")
	next := dave.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	w.Broadcast(next)
	w.Mine(chain.FinalDepth, w.machines()...)
	w.resized(dave, next, queuedIn)
	w.book(closeHolds[:3]...)
}

// finishCloses has gina cheat, and mines until her channel and frank's are closed.
func (w *midway) finishCloses(revoked *wire.MsgTx) {
	hub, frank, gina := w.hub[0], w.named["frank"], w.named["gina"]
	for _, p := range w.phones() {
		if p != frank {
			w.both(p, "at rest", clitest.AtRest)
		}
	}
	require.Equal(w, gina.local, hub.Channel(gina.channelID).RemoteMsat)
	gina.Stop(syscall.SIGTERM)
	w.others = slices.DeleteFunc(w.others, func(p *phone) bool { return p == gina })
	w.punish(hub, gina, revoked)

	w.mineUntilClosed(frank, frank.Machine, hub)
	w.book(closeHolds[3:]...)
	w.Mine(chain.FinalDepth, w.machines()...)
	closing := w.Tx(hub.Channel(frank.channelID).ClosingTxid)
	swept := walletOf(frank.Machine) - frank.wallet
	require.Equal(w, frank.local/1000, swept+w.feesOfClaims(closing, frank.Machine))
	frank.channelID, frank.capacity, frank.local, frank.wallet = "", 0, 0, frank.wallet+swept

	// The hub must have all that nobody else has.
	w.hubWallet = midHubCoins*midHubCoin + int64(len(midwayPhones))*midWallet - gina.wallet
	for _, p := range w.phones() {
		w.hubWallet -= p.wallet + p.capacity
	}
	for _, tx := range w.mined(simchain.StartHeight + chain.FinalDepth) {
		w.hubWallet -= w.Fee(tx) + w.anchorsLeft(tx)
	}
}

func (w *midway) punishHub(revoked *wire.MsgTx) {
	hana := w.named["hana"]
	height := w.Height()
	w.punish(hana.Machine, hana, revoked)
	want := hana.wallet + hana.capacity
	for _, tx := range w.mined(height) {
		want -= w.Fee(tx) + w.anchorsLeft(tx)
	}
	w.checkBalance(hana.Machine, 0, want)
	for _, p := range w.phones() {
		p.Stop(syscall.SIGTERM)
	}
}

// punish mines a revoked commitment of a phone's channel, and requires the other end to take all but its anchors.
func (w *midway) punish(victim *clitest.Machine, p *phone, revoked *wire.MsgTx) {
	require.Len(w, revoked.TxOut, 6, "two balances, two HTLCs and two anchors")
	require.NoError(w, w.Sim.Force(revoked))
	w.Mine(1, victim)
	w.mineUntilClosed(p, victim)
	require.Contains(w, victim.Channel(p.channelID).CloseReason, "revoked")
	for i, out := range revoked.TxOut {
		if out.Value != int64(bolt3.AnchorAmount) {
			require.NotEmpty(w, w.Sim.Spenders(wire.OutPoint{Hash: revoked.TxHash(), Index: uint32(i)}), out.Value)
		}
	}
}

// mineUntilClosed goes faster while nothing is published. Its limit is in blocks, since a delay of 2,016 takes a busy host a while to read.
func (w *midway) mineUntilClosed(p *phone, ends ...*clitest.Machine) {
	const most = 2 * 2016
	open := func(m *clitest.Machine) bool {
		return m.Channel(p.channelID).Status != pb.ChannelStatus_CHANNEL_STATUS_CLOSED
	}
	for blocks, mined := 1, 0; mined == 0 || slices.ContainsFunc(ends, open); mined += blocks {
		require.Less(w, mined, most, "%s is not closed", p.Dir)
		if blocks = min(2*blocks, 128); len(w.Mempool()) > 0 {
			blocks = 1
		}
		w.Mine(blocks, ends...)
		if slices.Contains(ends, w.hub[0]) && w.hub[0].Program == "" { // The releases do not say how far their shards have read.
			for _, m := range w.hub {
				awaitEveryGroup(m)
			}
		}
	}
}

// awaitEveryGroup waits until all the groups that a hub machine leads have read the tip. Mine waits only for the wallet,
// and a shard publishes nothing while it is behind, so one that reads more slowly than the wallet would never close a channel.
func awaitEveryGroup(m *clitest.Machine) {
	tip := float64(m.Height())
	m.Until(m.Dir+" has read the tip", func() bool {
		return metric(m, "spliced_block_height") == tip && metric(m, "spliced_blocks_behind") == 0
	})
}

func (w *midway) mined(after int32) (txs []*wire.MsgTx) {
	for height := after + 1; height <= w.Sim.Tip().Height; height++ {
		for _, tx := range w.Sim.Block(height).Txs[1:] {
			txs = append(txs, tx.MsgTx)
		}
	}
	return txs
}

func (w *midway) anchorsLeft(tx *wire.MsgTx) (sat int64) {
	for i, out := range tx.TxOut {
		if out.Value == int64(bolt3.AnchorAmount) && len(w.Sim.Spenders(wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)})) == 0 {
			sat += out.Value
		}
	}
	return sat
}

// feesOfClaims is what a node paid to bring outputs of its peer's commitment to its wallet.
func (w *midway) feesOfClaims(commitment *wire.MsgTx, m *clitest.Machine) (fees int64) {
	for _, coin := range clitest.Answer[pb.GetWalletResponse](m, "wallet").Coins {
		txid, _, _ := strings.Cut(coin.Outpoint, ":")
		if tx := w.Tx(txid); tx.TxIn[0].PreviousOutPoint.Hash == commitment.TxHash() {
			fees += w.Fee(tx)
		}
	}
	return fees
}

func walletOf(m *clitest.Machine) int64 {
	b := clitest.Answer[pb.GetBalanceResponse](m, "balance").Wallet
	return b.SpendableSat + b.PendingSat + b.ReservedSat + b.AnchorReserveSat
}
