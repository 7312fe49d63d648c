package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/ln"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const settleEvery = 4 * time.Second

// phone is a node with one channel to the hub, and what that channel and its wallet should hold.
type phone struct {
	*machine
	channelID string
	// capacity and wallet are in satoshis, local in millisatoshis.
	capacity, local, wallet int64
}

// life is a hub of three machines and two phones. It keeps its own books, from the amounts that it
// asks for and the fees that the chain saw, and holds the nodes to them after every step.
type life struct {
	*world
	hub        []*machine
	hubWallet  int64
	alice, bob *phone
	// turn spreads commands over the hub's machines, since any must answer for all.
	turn int
}

func TestChannelsFromOpenToClose(t *testing.T) {
	t.Parallel()
	l := &life{world: newWorld(t)}
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"start", l.start},
		{"open", l.open},
		{"pay invoices", l.payInvoices},
		{"keysend", l.keysend},
		{"hold invoices", l.holdInvoices},
		{"standard splice with a bump", l.standardSplice},
		{"settlement on the timer", l.timedSettlement},
		{"lose a machine and its disk", l.loseMachine},
		{"close", l.close},
		{"withdraw", l.withdraw},
	} {
		began := time.Now()
		step.run()
		l.checkBooks()
		t.Logf("%s: %v", step.name, time.Since(began).Round(time.Millisecond))
	}
	l.alice.stop(syscall.SIGINT)
	for _, m := range append(l.hub, l.bob.machine) {
		m.stop(syscall.SIGTERM)
	}
}

func (l *life) anyHub() *machine {
	l.turn++
	return l.hub[l.turn%len(l.hub)]
}

func (l *life) phones() []*phone { return []*phone{l.alice, l.bob} }

func (l *life) confirm() { l.mine(3, l.alice.machine, l.bob.machine, l.anyHub()) }

func channelOn(m *machine, id string) *pb.Channel {
	return answer[pb.GetChannelResponse](m, "channel", id).Channel
}

// checkBooks waits for both ends of each channel to come to rest, then compares exactly.
func (l *life) checkBooks() {
	hub := l.anyHub()
	var hubLocal int64
	for _, p := range l.phones() {
		if p.channelID != "" {
			var ours, theirs *pb.Channel
			l.until("the channel is at rest", func() bool {
				ours, theirs = channelOn(p.machine, p.channelID), channelOn(hub, p.channelID)
				return atRest(ours) && atRest(theirs)
			})
			remote := p.capacity*1000 - p.local
			require.Equal(l, []int64{p.capacity, p.local, remote}, []int64{ours.CapacitySat, ours.LocalMsat, ours.RemoteMsat}, p.dir)
			require.Equal(l, []int64{p.capacity, remote, p.local}, []int64{theirs.CapacitySat, theirs.LocalMsat, theirs.RemoteMsat}, p.dir)
			require.Equal(l, ours.FundingOutpoint, theirs.FundingOutpoint)
			hubLocal += remote
		}
		l.checkBalance(p.machine, p.local, p.wallet)
	}
	l.checkBalance(hub, hubLocal, l.hubWallet)
}

func atRest(c *pb.Channel) bool {
	return c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && c.Online && !c.Paused && c.Htlcs == 0 && len(c.Candidates) == 0 && c.Hint != nil
}

func (l *life) checkBalance(m *machine, local, wallet int64) {
	var b *pb.GetBalanceResponse
	l.until(m.dir+" has nothing pending", func() bool {
		b = answer[pb.GetBalanceResponse](m, "balance")
		return b.Wallet.PendingSat == 0 && b.Wallet.ReservedSat == 0
	})
	c := b.Channels
	require.Equal(l, []int64{local, wallet}, []int64{c.LocalMsat, b.Wallet.SpendableSat}, m.dir)
	require.Equal(l, make([]int64, 5), []int64{c.InFlightMsat, c.PendingInSat, c.PendingOutSat, c.OpeningMsat, c.ClosingMsat}, m.dir)
	require.LessOrEqual(l, c.SpendableMsat, c.LocalMsat)
}

func (l *life) start() {
	l.hub = l.initNode("hub", 3, "--hub", "--listen", freeAddrs(3), "--settle-every", settleEvery.String())
	info := func() *pb.GetInfoResponse { return answer[pb.GetInfoResponse](l.anyHub(), "info") }
	l.alice = &phone{machine: l.initNode("alice", 1)[0]}
	// Payments between the phones must cross shards, and one pair of random keys in 48 would not.
	for i := 0; l.bob == nil || shardOf(l.bob.id) == shardOf(l.alice.id); i++ {
		l.bob = &phone{machine: l.initNode(fmt.Sprint("bob", i), 1)[0]}
	}
	start(append(l.hub, l.alice.machine, l.bob.machine)...)
	require.Equal(l, l.hub[0].id, info().NodeId)
	require.EqualValues(l, hubShards, info().Shards)
	require.Contains(l, l.anyHub().text("cluster", "status"), "49 of 49 groups have a leader")

	l.anyHub().fund(5_000_000, 1_000_000, 1_000_000)
	l.alice.fund(600_000, 400_000)
	l.hubWallet, l.alice.wallet = 7_000_000, 1_000_000
	l.mine(1, l.alice.machine)
	young := answer[pb.GetBalanceResponse](l.alice.machine, "balance").Wallet
	require.Equal(l, []int64{0, 1_000_000}, []int64{young.SpendableSat, young.PendingSat})
	l.confirm()

	// Each phone dials one machine, which sends it on to its shard's leader.
	for i, p := range l.phones() {
		p.text("connect", l.hub[0].id+"@"+info().Addresses[i])
	}
	l.until("the hub has both peers", func() bool { return strings.Count(l.anyHub().text("peers"), " yes ") == 2 })
}

const hubShards = 48

func shardOf(nodeID string) int {
	key, _ := hex.DecodeString(nodeID)
	return ln.ShardOf(key, hubShards)
}

func (l *life) open() {
	args := []string{"open", l.alice.id, "0.01btc", l.bob.id, "2_000_000sat", "--push", "400000sat", "--key", "first"}
	opened := answer[pb.OpenChannelsResponse](l.anyHub(), args...)
	require.Equal(l, opened.Channels, answer[pb.OpenChannelsResponse](l.anyHub(), args...).Channels, "a repeat opens nothing")
	require.EqualValues(l, opened.FeeSat, l.broadcast(opened.Txid).Fee)
	l.hubWallet -= 3_000_000 + opened.FeeSat
	for i, p := range l.phones() {
		p.channelID = channelOn(l.anyHub(), opened.Channels[i]).ChannelId
		p.capacity, p.local = int64(i+1)*1_000_000, 400_000_000
	}
	early := answer[pb.GetBalanceResponse](l.alice.machine, "balance").Channels
	require.Equal(l, []int64{0, 400_000_000}, []int64{early.SpendableMsat, early.OpeningMsat})
	l.confirm()
}

// paid enters a payment through the hub, at the default forwarding fee.
func (l *life) paid(from, to *phone, amount int64, payment *pb.Payment) {
	fee := 1000 + amount*100/1_000_000
	require.Equal(l, pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED, payment.Status)
	require.Equal(l, []int64{amount, fee}, []int64{payment.AmountMsat, payment.FeeMsat})
	require.Equal(l, payment.PaymentHash, hashOf(payment.Preimage))
	from.local -= amount + fee
	to.local += amount
}

func hashOf(preimage string) string {
	raw, _ := hex.DecodeString(preimage)
	return fmt.Sprintf("%x", sha256.Sum256(raw))
}

func (l *life) pay(from, to *phone, amount int64) {
	invoice := answer[pb.CreateInvoiceResponse](to.machine, "invoice", "create", fmt.Sprint(amount, "msat")).Invoice
	l.paid(from, to, amount, answer[pb.PayInvoiceResponse](from.machine, "pay", invoice.Text).Payment)
}

func (l *life) payInvoices() {
	alice, bob := l.alice.machine, l.bob.machine
	invoice := answer[pb.CreateInvoiceResponse](bob, "invoice", "create", "50000sat", "-m", "tea\x1b[2J").Invoice
	require.Equal(l, "no_route", alice.refusal("pay", invoice.Text, "--fee-limit", "1sat").Code)
	pasted := " LIGHTNING:" + strings.ToUpper(invoice.Text) + "\n"
	l.paid(l.alice, l.bob, 50_000_000, answer[pb.PayInvoiceResponse](alice, "pay", pasted, "--key", "tea").Payment)
	require.Contains(l, alice.text("pay", invoice.Text, "--key", "tea"), "succeeded")
	require.Equal(l, "conflict", alice.refusal("pay", invoice.Text).Code)
	require.Contains(l, alice.text("payment", invoice.PaymentHash), "succeeded")
	shown := bob.text("invoice", "show", invoice.PaymentHash)
	require.Contains(l, shown, "paid")
	require.Contains(l, shown, `tea\x1b[2J`)

	// The hub is paid directly, with no fee, in an amount that the payer chooses.
	open := answer[pb.CreateInvoiceResponse](l.anyHub(), "invoice", "create").Invoice
	require.Equal(l, "amount_msat", bob.refusal("pay", open.Text).Field)
	require.Zero(l, answer[pb.PayInvoiceResponse](bob, "pay", open.Text, "7000sat").Payment.FeeMsat)
	l.bob.local -= 7_000_000
}

func (l *life) keysend() {
	args := []string{"keysend", l.alice.id, "20000sat", "--hint", l.alice.text("hint"), "--key", "tip"}
	payment := answer[pb.KeysendResponse](l.bob.machine, args...).Payment
	l.paid(l.bob, l.alice, 20_000_000, payment)
	require.Equal(l, payment.Preimage, answer[pb.KeysendResponse](l.bob.machine, args...).Payment.Preimage, "a repeat pays nothing")
	require.Contains(l, l.bob.text("payment", "--keysend-key", "tip"), payment.PaymentHash)
	require.True(l, answer[pb.GetInvoiceResponse](l.alice.machine, "invoice", "show", payment.PaymentHash).Invoice.Keysend)
	args[2] = "20001sat"
	require.Equal(l, "conflict", l.bob.refusal(args...).Code)

	// The same key at two machines of the hub is one payment.
	for range 2 {
		l.anyHub().text("keysend", l.bob.id, "3000sat", "--key", "refund")
	}
	l.bob.local += 3_000_000
}

func (l *life) holdInvoices() {
	alice, bob := l.alice.machine, l.bob.machine
	hold := func(preimage string) (invoice *pb.Invoice, wait func() result) {
		invoice = answer[pb.CreateInvoiceResponse](bob, "invoice", "hold", hashOf(preimage), "10000sat").Invoice
		wait = alice.background("pay", invoice.Text, "--key", "for "+invoice.PaymentHash)
		l.until("the payment is held", func() bool { return strings.Contains(bob.text("invoice", "show", invoice.PaymentHash), "held") })
		return invoice, wait
	}

	preimage := strings.Repeat("01", 32)
	invoice, wait := hold(preimage)
	require.EqualValues(l, 10_002_000, answer[pb.GetBalanceResponse](alice, "balance").Channels.InFlightMsat)
	impatient := alice.refusal("pay", invoice.Text, "--key", "for "+invoice.PaymentHash, "--timeout", "300ms")
	require.Equal(l, "no_answer", impatient.Code)
	require.Contains(l, impatient.Message, "--key")
	bob.text("invoice", "settle", preimage)
	require.Contains(l, wait().stdout, preimage)
	l.paid(l.alice, l.bob, 10_000_000, answer[pb.GetPaymentResponse](alice, "payment", invoice.PaymentHash).Payment)

	invoice, wait = hold(strings.Repeat("02", 32))
	bob.text("invoice", "cancel", invoice.PaymentHash)
	require.Contains(l, wait().stderr, "(rejected)")
}

// lastSplice waits for the phone's newest request to reach a status.
func (l *life) lastSplice(p *phone, status pb.SpliceStatus) (last *pb.Splice) {
	l.until(fmt.Sprint(p.dir, " has ", status), func() bool {
		splices := answer[pb.ListSplicesResponse](p.machine, "splice", "list").Splices
		last = splices[len(splices)-1]
		require.NotEqual(l, pb.SpliceStatus_SPLICE_STATUS_FAILED, last.Status, last.Reason)
		return last.Status == status
	})
	return last
}

func (l *life) standardSplice() {
	alice := l.alice
	alice.text("splice", "in", alice.channelID, "50000sat", "--mode", "join")
	require.Contains(l, alice.text("splice", "cancel", alice.channelID), "cancelled")

	alice.text("splice", "in", alice.channelID, "300000sat", "--mode", "now", "--sat-per-vbyte", "2", "--fee-limit", "20000sat")
	first := l.broadcast(l.lastSplice(alice, pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid)
	bumped := answer[pb.BumpSpliceResponse](alice.machine, "splice", "bump", alice.channelID, "--sat-per-vbyte", "12").Channel
	require.Len(l, bumped.Candidates, 2)
	txid, _, _ := strings.Cut(bumped.Candidates[1].FundingOutpoint, ":")
	second := l.broadcast(txid)
	require.Greater(l, second.Fee, 5*first.Fee)
	require.Contains(l, l.anyHub().text("channels"), txid)

	// Payments go on over both candidates, and the new money stays pending up to the third block.
	l.pay(alice, l.bob, 1_230_000)
	l.mine(2, alice.machine, l.anyHub())
	pending := answer[pb.GetBalanceResponse](alice.machine, "balance").Channels
	require.EqualValues(l, 300_000, pending.PendingInSat)
	require.Less(l, pending.SpendableMsat, alice.local)
	l.mine(1, alice.machine)
	locked := l.lastSplice(alice, pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	require.Equal(l, txid, locked.Txid)
	require.EqualValues(l, second.Fee, locked.FeeSat)
	alice.capacity += 300_000
	alice.local += 300_000_000
	alice.wallet -= 300_000 + locked.FeeSat
}

// waitForTransaction waits until the hub's only settlement has released n transactions.
func (l *life) waitForTransaction(n int) (s *pb.Settlement) {
	l.until(fmt.Sprint("the settlement has released ", n), func() bool {
		all := answer[pb.ListSettlementsResponse](l.anyHub(), "settlement", "list").Settlements
		if len(all) == 0 {
			return false
		}
		require.Len(l, all, 1)
		s = all[0]
		return len(s.Transactions) == n
	})
	require.EqualValues(l, 2, s.Transactions[n-1].Members)
	return s
}

func (l *life) timedSettlement() {
	alice, bob := l.alice, l.bob
	require.Empty(l, answer[pb.RunSettlementResponse](l.anyHub(), "settlement", "run").Settlements)
	// The timer fires on multiples of its period. Asking just after one puts both in the next.
	time.Sleep(time.Until(time.Now().Truncate(settleEvery).Add(settleEvery + 200*time.Millisecond)))
	in := alice.background("splice", "in", alice.channelID, "100000sat")
	out := bob.background("splice", "out", bob.channelID, "150000sat")
	require.Contains(l, in().stdout, "queued")
	require.Contains(l, out().stdout, "queued")

	s := l.waitForTransaction(1)
	l.broadcast(s.Transactions[0].Txid)
	id := fmt.Sprint(s.SettlementId)
	l.anyHub().text("settlement", "bump", id, "--sat-per-vbyte", "20")
	winner := l.broadcast(l.waitForTransaction(2).Transactions[1].Txid)
	l.pay(bob, alice, 4_560_000)
	require.EqualValues(l, 100_000, answer[pb.GetBalanceResponse](alice.machine, "balance").Channels.PendingInSat)
	pendingOut := answer[pb.GetBalanceResponse](bob.machine, "balance").Channels.PendingOutSat

	l.confirm()
	added, taken := l.lastSplice(alice, pb.SpliceStatus_SPLICE_STATUS_LOCKED), l.lastSplice(bob, pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	require.Equal(l, []string{winner.ID.String(), winner.ID.String()}, []string{added.Txid, taken.Txid})
	require.Equal(l, 150_000+taken.FeeSat, pendingOut)
	l.until("the settlement is locked", func() bool { return strings.Contains(l.anyHub().text("settlement", "show", id), "locked") })
	alice.capacity += 100_000
	alice.local += 100_000_000
	alice.wallet -= 100_000 + added.FeeSat
	bob.capacity -= pendingOut
	bob.local -= pendingOut * 1000
	bob.wallet += 150_000
	l.hubWallet -= int64(winner.Fee) - added.FeeSat - taken.FeeSat
}

// loseMachine kills the leader of a phone's shard, and brings it back with an empty disk.
func (l *life) loseMachine() {
	all := l.hub
	leader := *answer[pb.GetClusterResponse](l.anyHub(), "cluster", "status").Groups[1+shardOf(l.alice.id)].Leader
	// The phones know one machine each, which may be the one that is lost.
	addrs := strings.Join(answer[pb.GetInfoResponse](l.anyHub(), "info").Addresses, ",")
	for _, p := range l.phones() {
		p.text("connect", all[0].id+"@"+addrs)
	}
	lost := all[leader]
	lost.kill()
	l.hub = []*machine{all[(leader+1)%3], all[(leader+2)%3]}
	l.checkBooks()
	l.pay(l.alice, l.bob, 7_890_000)

	require.NoError(l, os.RemoveAll(filepath.Join(lost.dir, "data")))
	start(lost)
	l.until("the machine has caught up", func() bool { return !strings.Contains(lost.text("cluster", "status"), "WAITING") })
	l.hub = all
}

func (l *life) close() {
	l.alice.text("close", l.alice.channelID)
	l.anyHub().text("close", l.bob.channelID)
	for _, p := range l.phones() {
		var txid string
		l.until("the closing transaction is signed", func() bool {
			txid = channelOn(p.machine, p.channelID).ClosingTxid
			return txid != ""
		})
		// The hub opened, so it pays the fee, and with it the fractions of a satoshi.
		l.hubWallet += p.capacity - p.local/1000 - int64(l.broadcast(txid).Fee)
		p.wallet += p.local / 1000
	}
	l.confirm()
	for _, p := range l.phones() {
		for _, m := range []*machine{p.machine, l.anyHub()} {
			l.until("the channel is closed", func() bool { return channelOn(m, p.channelID).Status == pb.ChannelStatus_CHANNEL_STATUS_CLOSED })
		}
		p.channelID, p.local = "", 0
	}
}

func (l *life) withdraw() {
	args := []string{"withdraw", l.alice.text("address"), "200000sat", "--key", "rent"}
	sent := answer[pb.WithdrawResponse](l.bob.machine, args...)
	require.Equal(l, sent.Txid, answer[pb.WithdrawResponse](l.bob.machine, args...).Txid, "a repeat sends nothing")
	l.bob.wallet -= 200_000 + int64(l.broadcast(sent.Txid).Fee)
	l.alice.wallet += 200_000
	l.confirm()
}
