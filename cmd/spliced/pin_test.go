package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/chain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var (
	pinFormat = flag.Bool("pin-format", false, "write testdata/formatN, for a format that is about to be released")
	pinWith   = flag.String("pin-with", "", "the spliced that -pin-format runs, in place of this code")
)

// TestPinFormat adds a folder for TestStoredFormatsMidway. It never replaces one.
func TestPinFormat(t *testing.T) {
	if !*pinFormat {
		t.Skip("runs only with -pin-format")
	}
	w := newMidway(t, *pinWith, *pinWith)
	clitest.Start(w.machines()...)
	dir := pinnedData(int(clitest.Answer[pb.GetClusterResponse](w.hub[0], "cluster", "status").Format))
	require.NoDirExists(t, dir, "a format is pinned once")

	earlier, pinned := t.TempDir(), t.TempDir()
	w.beginLife()
	w.hold(slices.Concat(revokedHolds, checkpointHolds)...)
	w.checkpoint(earlier)
	for _, t := range revokedHolds {
		w.end(t)
	}
	w.book(revokedHolds...)
	w.hold(slices.Concat(logHolds, closeHolds, []transfer{owedHold})...)
	w.beginClose()
	w.beginSplices()
	w.interrupt()
	keepStored(w.World, pinned, w.machines())
	w.keepRevoked(earlier, pinned)
	require.NoError(t, os.CopyFS(dir, os.DirFS(pinned)))
}

// initOnShard makes phones until one belongs to the given shard of the hub.
func (l *life) initOnShard(name string, shard int) *clitest.Machine {
	for {
		m := l.InitNode(name, 1)[0]
		if l.shardOf(m.ID) == shard {
			return m
		}
		require.NoError(l, os.RemoveAll(m.Dir))
	}
}

func (w *midway) beginLife() {
	hub, phones := w.hub[0], w.phones()
	hub.Fund(slices.Repeat([]int64{midHubCoin}, midHubCoins)...)
	args := []string{"open", "--push", fmt.Sprint(midPush, "sat")}
	for _, p := range phones {
		p.Fund(midWallet)
		args = append(args, p.ID, fmt.Sprint(midCapacity, "sat"))
	}
	w.Mine(chain.FinalDepth, w.machines()...)
	w.connect(phones...)
	w.Until("the hub has its peers", func() bool { return strings.Count(hub.Text("peers"), " yes ") == len(phones) })
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, args...)
	w.Broadcast(opened.Txid)
	w.Mine(chain.FinalDepth, w.machines()...)
	for i, p := range phones {
		p.channelID = hub.Channel(opened.Channels[i]).ChannelId
		w.both(p, "at rest", clitest.AtRest)
	}
	w.payRound()
}

// payRound has each phone pay the next.
func (w *midway) payRound() {
	phones := w.phones()
	for i, p := range phones {
		w.tip(p, phones[(i+1)%len(phones)], midHistory)
	}
}

func (w *midway) hold(transfers ...transfer) {
	for _, t := range transfers {
		held := clitest.Answer[pb.CreateInvoiceResponse](w.named[t.to].Machine, "invoice", "hold", hashOf(t.preimage()), t.key()).Invoice
		w.Until(fmt.Sprint(t, " is held"), func() bool {
			w.named[t.from].Try("pay", held.Text, "--key", t.key(), "--timeout", "300ms")
			return w.invoice(t, held.PaymentHash).Status == pb.InvoiceStatus_INVOICE_STATUS_HELD
		})
	}
}

// checkpoint restarts every machine, which moves what is in its log to its database. It keeps a copy of each.
func (w *midway) checkpoint(copies string) {
	for _, m := range w.machines() {
		m.Kill()
	}
	keepStored(w.World, copies, w.machines())
	clitest.Start(w.machines()...)
	for _, m := range w.machines() {
		w.Until(m.Dir+" has a checkpoint", func() bool {
			tables, _ := filepath.Glob(filepath.Join(m.Dir, "data", "*", "state", "*.sst"))
			return len(tables) > 0
		})
	}
	for _, p := range w.phones() {
		w.both(p, "usable", usable)
	}
}

// forceClose returns the commitment that one end of a phone's channel publishes.
func (w *midway) forceClose(by *clitest.Machine, p *phone) (txid string) {
	by.Text("close", p.channelID, "--force")
	w.Until("the commitment is signed", func() bool {
		txid = by.Channel(p.channelID).ClosingTxid
		return txid != ""
	})
	w.Broadcast(txid)
	return txid
}

func (w *midway) beginClose() {
	frank := w.named["frank"]
	frank.Text("disconnect", w.hub[0].ID) // or he would publish his own
	w.forceClose(w.hub[0], frank)
	w.Mine(1, w.machines()...)
}

func (w *midway) beginSplices() {
	hub, carol, dave := w.hub[0], w.named["carol"], w.named["dave"]
	w.alice.Text("splice", "in", w.alice.channelID, fmt.Sprint(settledIn, "sat"))
	w.bob.Text("splice", "out", w.bob.channelID, fmt.Sprint(settledOut, "sat"))
	w.settleWithBump()

	carol.Text("splice", "in", carol.channelID, fmt.Sprint(standardIn, "sat"), "--mode", "now", "--fee-limit", "20000sat")
	w.Broadcast(carol.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid)
	carol.Text("splice", "bump", carol.channelID, "--sat-per-vbyte", "12")
	w.Broadcast(candidate(carol, 2))

	dave.Text("splice", "in", dave.channelID, fmt.Sprint(queuedIn, "sat"))
	w.requested(1)
	require.Len(w, clitest.Answer[pb.ListSettlementsResponse](hub, "settlement", "list").Settlements, 1)
}

func (l *life) requested(n int32) {
	l.Until("the hub has the requests", func() bool {
		return clitest.Answer[pb.ListSettlementsResponse](l.anyHub(), "settlement", "list").Waiting == n
	})
}

// settleWithBump runs the hub's first settlement, for alice and bob, and returns its replacement.
func (l *life) settleWithBump() (txid string) {
	l.requested(2)
	l.anyHub().Text("settlement", "run")
	s := l.waitForTransaction(1)
	l.Broadcast(s.Transactions[0].Txid)
	l.anyHub().Text("settlement", "bump", fmt.Sprint(s.SettlementId), "--sat-per-vbyte", "20")
	txid = l.waitForTransaction(2).Transactions[1].Txid
	l.Broadcast(txid)
	return txid
}

// candidate returns the newest of a channel that must have n.
func candidate(p *phone, n int) (txid string) {
	candidates := p.Channel(p.channelID).Candidates
	require.Len(p, candidates, n)
	txid, _, _ = strings.Cut(candidates[n-1].FundingOutpoint, ":")
	return txid
}

// interrupt leaves payments at each stage of a signing round, and kills every machine. Each phone is
// told to disconnect, or it would go on dialling today's ports.
func (w *midway) interrupt() {
	hub, carol, dave, erin := w.hub[0], w.named["carol"], w.named["dave"], w.named["erin"]
	hints := map[string]string{}
	for _, name := range []string{"bob", "dave", "erin"} {
		hints[name] = w.named[name].Text("hint")
	}
	send := func(t transfer) {
		w.named[t.from].Try("keysend", w.named[t.to].ID, t.key(), "--hint", hints[t.to], "--key", t.key(), "--timeout", "500ms")
		require.Equal(w, pb.PaymentStatus_PAYMENT_STATUS_PENDING, w.payment(t).GetStatus(), t)
	}
	for _, p := range []*phone{w.alice, w.bob, carol} {
		w.both(p, "usable", usable)
	}
	dave.Text("disconnect", hub.ID)
	w.Until("dave is offline", func() bool { return !hub.Channel(dave.channelID).Online })
	w.end(owedHold)
	send(parkedKeysend)

	// A payment that fails has the hub hear from erin, so that it does not ask whether she is there.
	unpaid := clitest.Answer[pb.CreateInvoiceResponse](erin.Machine, "invoice", "hold", hashOf(heldPreimage), "1000sat").Invoice
	erin.Text("invoice", "cancel", unpaid.PaymentHash)
	hub.Refusal("pay", unpaid.Text)
	w.both(erin, "at rest", clitest.AtRest)
	erin.Freeze()
	send(unheardKeysend)
	send(unsignedKeysend)
	require.EqualValues(w, 2, hub.Channel(erin.channelID).Htlcs)

	for _, m := range w.hub {
		m.Freeze()
	}
	send(unansweredKeysend)
	erin.Kill()
	clitest.Start(erin.Machine)
	for _, p := range w.phones() {
		p.Try("disconnect", hub.ID)
	}
	for _, m := range w.machines() {
		m.Kill()
	}
}

// keepRevoked has gina and the hub publish from their earlier copies, and keeps the two commitments.
func (w *midway) keepRevoked(earlier, dir string) {
	gina, hana := w.named["gina"], w.named["hana"]
	machines := append(slices.Clone(w.hub), gina.Machine, hana.Machine)
	putBack(earlier, machines)
	// On its own host each would know that it is stale, and publish nothing.
	for _, m := range machines {
		m.LoseMark()
		word, err := w.lastWord(m)
		require.NoError(w, err)
		require.NoError(w, os.RemoveAll(word))
	}
	clitest.Start(machines...)
	w.both(gina, "usable", usable)
	w.both(hana, "usable", usable)
	hana.Kill()
	hubs := w.Tx(w.forceClose(w.hub[0], hana))
	for _, m := range w.hub {
		m.Kill()
	}
	ginas := w.Tx(w.forceClose(gina.Machine, gina))
	text := fmt.Appendf(nil, "%x\n%x\n", chain.EncodeTx(ginas), chain.EncodeTx(hubs))
	require.NoError(w, os.WriteFile(filepath.Join(dir, revokedsFile), text, 0o600))
}
