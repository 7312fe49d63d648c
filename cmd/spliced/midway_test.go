package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// What a pinned folder holds is told by this file and by pin_test.go. Change neither's amounts or names.
// Amounts are in satoshis.
const (
	midCapacity  = 1_000_000
	midPush      = 400_000
	midWallet    = 500_000 // of each phone
	midHubCoin   = 5_000_000
	midHubCoins  = 4
	settledIn    = 250_000 // by alice
	settledOut   = 120_000 // by bob
	standardIn   = 180_000 // by carol
	queuedIn     = 90_000  // by dave
	midHistory   = 11_000  // what each phone has been paid by the one before it
	revokedsFile = "revoked.txt"
)

// midwayPhones are on the hub's two shards by turns.
var midwayPhones = []string{
	"alice", "bob", // in a settlement that has been bumped
	"carol", // in a standard splice that has been bumped
	"dave",  // offline, with a request queued
	"erin",  // has not heard what the hub signed last
	"frank", // the hub has force-closed
	"gina",  // will publish a revoked commitment
	"hana",  // the hub will
}

type fate int

const (
	settled fate = iota
	cancelled
	timedOut
	// either is for a payment that nobody has promised to carry. Its two ends must agree.
	either
)

// transfer is a payment that was under way. Its amount names it, and gives a hold invoice's preimage.
type transfer struct {
	from, to string
	sat      int64
	fate     fate
}

func (t transfer) key() string      { return fmt.Sprint(t.sat, "sat") }
func (t transfer) preimage() string { return fmt.Sprintf("%064x", t.sat) }

var (
	// These were in the commitments that are now revoked.
	revokedHolds = []transfer{{"gina", "hub", 41_000, settled}, {"hub", "gina", 42_000, settled}, {"hana", "hub", 43_000, settled}, {"hub", "hana", 44_000, cancelled}}
	// These are in the checkpoint, and those of logHolds only in the log.
	checkpointHolds = []transfer{{"alice", "bob", 21_000, settled}, {"bob", "alice", 150, settled}, {"hub", "carol", 24_000, settled}}
	logHolds        = []transfer{
		{"bob", "alice", 22_000, settled}, {"alice", "bob", 23_000, cancelled}, {"alice", "bob", 160, cancelled},
		{"carol", "hub", 25_000, settled}, {"alice", "carol", 27_000, settled}, {"carol", "hub", 170, settled},
	}
	closeHolds = []transfer{
		{"hub", "frank", 50_000, settled}, {"alice", "frank", 60_000, settled}, {"frank", "bob", 100_000, settled},
		{"hub", "frank", 70_000, timedOut}, {"frank", "hub", 130_000, timedOut},
	}
	// Dave settled this while offline.
	owedHold = transfer{"carol", "dave", 26_000, settled}

	parkedKeysend   = transfer{"alice", "dave", 31_000, either}
	unheardKeysend  = transfer{"bob", "erin", 32_000, settled}
	unsignedKeysend = transfer{"alice", "erin", 33_000, either}
	// Carol signed this to a hub that was frozen.
	unansweredKeysend = transfer{"carol", "bob", 34_000, settled}
)

// midway is a hub of three machines and its phones, with as much under way as there can be.
type midway struct {
	*life
	named map[string]*phone
}

// newMidway makes the directories. A program that is empty stands for this code.
func newMidway(t *testing.T, hubProgram, phoneProgram string) *midway {
	w := &midway{life: &life{World: newTimelessWorld(t), shards: 2}, named: map[string]*phone{}}
	w.Release = hubProgram
	w.hub = w.InitNode("hub", 3, "--hub", "--shards", "2", "--settle-every", "never", "--listen", clitest.FreeAddrs(3))
	w.named["hub"] = &phone{Machine: w.hub[0]}
	w.Release = phoneProgram
	for i, name := range midwayPhones {
		p := &phone{Machine: w.initOnShard(name, i%2), capacity: midCapacity, local: 1000 * midPush, wallet: midWallet}
		w.named[name], w.others = p, append(w.others, p)
	}
	w.alice, w.bob, w.others = w.others[0], w.others[1], w.others[2:]
	return w
}

func (l *life) machines() []*clitest.Machine {
	all := slices.Clone(l.hub)
	for _, p := range l.phones() {
		all = append(all, p.Machine)
	}
	return all
}

func (l *life) connect(phones ...*phone) {
	info := clitest.Answer[pb.GetInfoResponse](l.anyHub(), "info")
	for _, p := range phones {
		p.Text("connect", info.NodeId+"@"+strings.Join(info.Addresses, ","))
	}
}

// both waits until something holds for both ends of a phone's channel.
func (l *life) both(p *phone, what string, holds func(*pb.Channel) bool) {
	l.Helper()
	l.Until(p.Dir+": "+what, func() bool { return holds(p.Channel(p.channelID)) && holds(l.anyHub().Channel(p.channelID)) })
}

func usable(c *pb.Channel) bool { return c.Online && !c.Paused && c.Hint != nil }

// tip pays by keysend, and allows for a change of the hub's leaders, which can come at any time after a start.
func (l *life) tip(from, to *phone, sat int64) {
	l.Helper()
	args := []string{"keysend", to.ID, fmt.Sprint(sat, "sat"), "--hint", to.Text("hint"), "--key", fmt.Sprint("tip ", sat), "--json"}
	payment := (&changing{life: l}).insist(from, args...)
	require.NotNil(l, payment)
	l.paid(from, to, 1000*sat, payment)
}

// end settles or cancels a hold invoice, as its fate says.
func (w *midway) end(t transfer) {
	switch payee := w.named[t.to]; t.fate {
	case settled:
		payee.Text("invoice", "settle", t.preimage())
	case cancelled:
		payee.Text("invoice", "cancel", hashOf(t.preimage()))
	case timedOut, either:
	}
}

func (w *midway) invoice(t transfer, hash string) *pb.Invoice {
	return clitest.Answer[pb.GetInvoiceResponse](w.named[t.to].Machine, "invoice", "show", hash).Invoice
}

// payment returns the payer's record of a transfer, or nil.
func (w *midway) payment(t transfer) *pb.Payment {
	for _, p := range clitest.Answer[pb.ListPaymentsResponse](w.named[t.from].Machine, "payments").Payments {
		if p.IdempotencyKey == t.key() {
			return p
		}
	}
	return nil
}

// book waits for transfers to end, holds both ends of each to its fate, and enters those that were paid.
func (w *midway) book(transfers ...transfer) {
	for _, t := range transfers {
		var payment *pb.Payment
		w.Until(fmt.Sprint(t, " has ended"), func() bool {
			payment = w.payment(t)
			require.NotNil(w, payment, t)
			return payment.Status != pb.PaymentStatus_PAYMENT_STATUS_PENDING
		})
		from, to := w.named[t.from], w.named[t.to]
		if t.fate != settled && (t.fate != either || payment.Preimage == "") {
			require.Equal(w, pb.PaymentStatus_PAYMENT_STATUS_FAILED, payment.Status, t)
			require.NotContains(w, to.Try("invoice", "show", payment.PaymentHash, "--json").Stdout, "INVOICE_STATUS_PAID", t)
			continue
		}
		require.Equal(w, pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED, payment.Status, "%v: %v", t, payment.Failure)
		invoice := w.invoice(t, payment.PaymentHash)
		require.Equal(w, []any{pb.InvoiceStatus_INVOICE_STATUS_PAID, 1000 * t.sat}, []any{invoice.Status, invoice.ReceivedMsat}, t)
		if t.from == "hub" || t.to == "hub" {
			from.local, to.local = from.local-1000*t.sat, to.local+1000*t.sat
		} else {
			w.paid(from, to, 1000*t.sat, payment)
		}
	}
}
