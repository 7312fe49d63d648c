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

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/contract/slot"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const settleEvery = 4 * time.Second

// phone is a node with one channel to the hub, and what that channel and its wallet should hold.
type phone struct {
	*clitest.Machine
	channelID string
	// capacity and wallet are in satoshis, local in millisatoshis.
	capacity, local, wallet int64
}

// life is a hub of three machines and two phones. It keeps its own books, from the amounts that it
// asks for and the fees that the chain saw, and holds the nodes to them after every step.
type life struct {
	*clitest.World
	hub        []*clitest.Machine
	shards     int
	hubWallet  int64
	alice, bob *phone
	others     []*phone
	// fixedShards keeps the hub from splitting them.
	fixedShards bool
	// turn spreads commands over the hub's machines, since any must answer for all.
	turn int
	// cursor is from before the first channel.
	cursor string
	// earned is the hub's fees for its forwards, in millisatoshis.
	forwards, earned int64
}

func TestChannelsFromOpenToClose(t *testing.T) {
	t.Parallel()
	l := &life{World: clitest.NewWorld(t), shards: hubShards}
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
		{"restart one machine while another is gone", l.override},
		{"quote a splice-out of everything", l.quoteEverything},
		{"close", l.close},
		{"withdraw", l.withdraw},
		{"bump, and send everything", l.emptyWallet},
		{"history", l.history},
		{"export", l.export},
	} {
		began := time.Now()
		step.run()
		l.checkBooks()
		t.Logf("%s: %v", step.name, time.Since(began).Round(time.Millisecond))
	}
	l.alice.Stop(syscall.SIGINT)
	for _, m := range append(l.hub, l.bob.Machine) {
		m.Stop(syscall.SIGTERM)
	}
}

func (l *life) anyHub() *clitest.Machine {
	l.turn++
	return l.hub[l.turn%len(l.hub)]
}

func (l *life) phones() []*phone { return append([]*phone{l.alice, l.bob}, l.others...) }

func (l *life) confirm() { l.Mine(3, l.alice.Machine, l.bob.Machine, l.anyHub()) }

// checkBooks waits for both ends of each channel to come to rest, then compares exactly.
func (l *life) checkBooks() {
	hub := l.anyHub()
	var hubLocal int64
	for _, p := range l.phones() {
		if p.channelID != "" {
			var ours, theirs *pb.Channel
			l.Until("the channel is at rest", func() bool {
				ours, theirs = p.Channel(p.channelID), hub.Channel(p.channelID)
				return clitest.AtRest(ours) && clitest.AtRest(theirs)
			})
			remote := p.capacity*1000 - p.local
			require.Equal(l, []int64{p.capacity, p.local, remote}, []int64{ours.CapacitySat, ours.LocalMsat, ours.RemoteMsat}, p.Dir)
			require.Equal(l, []int64{p.capacity, remote, p.local}, []int64{theirs.CapacitySat, theirs.LocalMsat, theirs.RemoteMsat}, p.Dir)
			require.Equal(l, ours.FundingOutpoint, theirs.FundingOutpoint)
			hubLocal += remote
		}
		l.checkBalance(p.Machine, p.local, p.wallet)
	}
	l.checkBalance(hub, hubLocal, l.hubWallet)
}

func (l *life) checkBalance(m *clitest.Machine, local, wallet int64) {
	var b *pb.GetBalanceResponse
	l.Until(m.Dir+" has nothing pending", func() bool {
		b = clitest.Answer[pb.GetBalanceResponse](m, "balance")
		return b.Wallet.PendingSat == 0 && b.Wallet.ReservedSat == 0
	})
	c := b.Channels
	require.Equal(l, []int64{local, wallet}, []int64{c.LocalMsat, b.Wallet.SpendableSat + b.Wallet.AnchorReserveSat}, m.Dir)
	require.Equal(l, make([]int64, 5), []int64{c.InFlightMsat, c.PendingInSat, c.PendingOutSat, c.OpeningMsat, c.ClosingMsat}, m.Dir)
	require.LessOrEqual(l, c.SpendableMsat, c.LocalMsat)
}

func (l *life) start() { l.startWith(3) }

func (l *life) startWith(machines int) {
	flags := []string{"--hub", "--listen", clitest.FreeAddrs(machines), "--settle-every", settleEvery.String()}
	if l.shards != hubShards {
		flags = append(flags, "--shards", fmt.Sprint(l.shards))
	}
	l.hub = l.InitNode("hub", machines, flags...)
	if l.fixedShards {
		for _, m := range l.hub {
			m.Edit("spliced.toml", "auto_split = true", "auto_split = false")
		}
	}
	info := func() *pb.GetInfoResponse { return clitest.Answer[pb.GetInfoResponse](l.anyHub(), "info") }
	l.alice = &phone{Machine: l.InitNode("alice", 1)[0]}
	// Payments between the phones must cross shards, and one pair of random keys in 48 would not.
	for i := 0; l.bob == nil || l.shardOf(l.bob.ID) == l.shardOf(l.alice.ID); i++ {
		l.bob = &phone{Machine: l.InitNode(fmt.Sprint("bob", i), 1)[0]}
	}
	clitest.Start(append(l.hub, l.alice.Machine, l.bob.Machine)...)
	require.Equal(l, l.hub[0].ID, info().NodeId)
	require.EqualValues(l, l.shards, info().Shards)
	require.Contains(l, l.anyHub().Text("cluster", "status"), fmt.Sprintf("%d of %[1]d groups have a leader", l.shards+1))

	l.markEvents()
	l.anyHub().Fund(5_000_000, 1_000_000, 1_000_000)
	l.alice.Fund(600_000, 400_000)
	l.hubWallet, l.alice.wallet = 7_000_000, 1_000_000
	l.Mine(1, l.alice.Machine)
	young := clitest.Answer[pb.GetBalanceResponse](l.alice.Machine, "balance").Wallet
	require.Equal(l, []int64{0, 1_000_000}, []int64{young.SpendableSat, young.PendingSat})
	l.confirm()

	// Each phone dials one machine, which sends it on to its shard's leader.
	for i, p := range l.phones() {
		p.Text("connect", l.hub[0].ID+"@"+info().Addresses[i%machines])
	}
	l.Until("the hub has both peers", func() bool { return strings.Count(l.anyHub().Text("peers"), " yes ") == 2 })
}

const hubShards = 48

func (l *life) shardOf(nodeID string) int {
	key, _ := hex.DecodeString(nodeID)
	return slot.Layout(l.shards).ShardOf(slot.Layout(l.shards).OfKey(key))
}

func (l *life) open() {
	args := []string{"open", l.alice.ID, "0.01btc", l.bob.ID, "2_000_000sat", "--push", "400000sat", "--key", "first"}
	opened := clitest.Answer[pb.OpenChannelsResponse](l.anyHub(), args...)
	require.Equal(l, opened.Channels, clitest.Answer[pb.OpenChannelsResponse](l.anyHub(), args...).Channels, "a repeat opens nothing")
	require.EqualValues(l, opened.FeeSat, l.Broadcast(opened.Txid))
	l.hubWallet -= 3_000_000 + opened.FeeSat
	for i, p := range l.phones() {
		p.channelID = l.anyHub().Channel(opened.Channels[i]).ChannelId
		p.capacity, p.local = int64(i+1)*1_000_000, 400_000_000
	}
	early := func() []int64 {
		b := clitest.Answer[pb.GetBalanceResponse](l.alice.Machine, "balance").Channels
		return []int64{b.SpendableMsat, b.OpeningMsat}
	}
	if l.alice.Program == "" { // an earlier release counts it at once
		require.Equal(l, []int64{0, 0}, early(), "until it is mined, the push is only the hub's word")
	}
	l.Mine(1, l.alice.Machine)
	l.Until("the push is counted", func() bool { return early()[1] != 0 })
	require.Equal(l, []int64{0, 400_000_000}, early())
	l.Mine(2, l.alice.Machine, l.bob.Machine, l.anyHub())
}

// paid enters a payment through the hub, at the default forwarding fee.
func (l *life) paid(from, to *phone, amount int64, payment *pb.Payment) {
	fee := 1000 + amount*100/1_000_000
	require.Equal(l, pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED, payment.Status)
	require.Equal(l, []int64{amount, fee}, []int64{payment.AmountMsat, payment.FeeMsat})
	require.Equal(l, payment.PaymentHash, hashOf(payment.Preimage))
	l.forwards, l.earned = l.forwards+1, l.earned+fee
	from.local -= amount + fee
	to.local += amount
}

func hashOf(preimage string) string {
	raw, _ := hex.DecodeString(preimage)
	return fmt.Sprintf("%x", sha256.Sum256(raw))
}

func (l *life) pay(from, to *phone, amount int64) {
	invoice := clitest.Answer[pb.CreateInvoiceResponse](to.Machine, "invoice", "create", fmt.Sprint(amount, "msat")).Invoice
	l.paid(from, to, amount, clitest.Answer[pb.PayInvoiceResponse](from.Machine, "pay", invoice.Text).Payment)
}

func (l *life) payInvoices() {
	alice, bob := l.alice.Machine, l.bob.Machine
	if bob.Program == "" { // the last release takes such a description
		require.Equal(l, "description", bob.Refusal("invoice", "create", "50000sat", "-m", "tea\x1b[2J").Field)
	}
	invoice := clitest.Answer[pb.CreateInvoiceResponse](bob, "invoice", "create", "50000sat", "-m", "tea", "--external-id", "tea\x1b[2J").Invoice
	require.Equal(l, "no_route", alice.Refusal("pay", invoice.Text, "--fee-limit", "1sat").Code)
	pasted := " LIGHTNING:" + strings.ToUpper(invoice.Text) + "\n"
	l.paid(l.alice, l.bob, 50_000_000, clitest.Answer[pb.PayInvoiceResponse](alice, "pay", pasted, "--key", "tea").Payment)
	require.Contains(l, alice.Text("pay", invoice.Text, "--key", "tea"), "succeeded")
	require.Equal(l, "conflict", alice.Refusal("pay", invoice.Text).Code)
	require.Contains(l, alice.Text("payment", invoice.PaymentHash), "succeeded")
	shown := bob.Text("invoice", "show", invoice.PaymentHash)
	require.Contains(l, shown, "paid")
	require.Contains(l, shown, `tea\x1b[2J`)

	// The hub is paid directly, with no fee, in an amount that the payer chooses.
	open := clitest.Answer[pb.CreateInvoiceResponse](l.anyHub(), "invoice", "create").Invoice
	require.Equal(l, "amount_msat", bob.Refusal("pay", open.Text).Field)
	require.Zero(l, clitest.Answer[pb.PayInvoiceResponse](bob, "pay", open.Text, "7000sat").Payment.FeeMsat)
	l.bob.local -= 7_000_000
}

func (l *life) keysend() {
	args := []string{"keysend", l.alice.ID, "20000sat", "--hint", l.alice.Text("hint"), "--key", "tip"}
	payment := clitest.Answer[pb.KeysendResponse](l.bob.Machine, args...).Payment
	l.paid(l.bob, l.alice, 20_000_000, payment)
	require.Equal(l, payment.Preimage, clitest.Answer[pb.KeysendResponse](l.bob.Machine, args...).Payment.Preimage, "a repeat pays nothing")
	require.Contains(l, l.bob.Text("payment", "--keysend-key", "tip"), payment.PaymentHash)
	require.True(l, clitest.Answer[pb.GetInvoiceResponse](l.alice.Machine, "invoice", "show", payment.PaymentHash).Invoice.Keysend)
	args[2] = "20001sat"
	require.Equal(l, "conflict", l.bob.Refusal(args...).Code)

	// The same key at two machines of the hub is one payment.
	for range 2 {
		l.anyHub().Text("keysend", l.bob.ID, "3000sat", "--key", "refund")
	}
	l.bob.local += 3_000_000
}

func (l *life) holdInvoices() {
	alice, bob := l.alice.Machine, l.bob.Machine
	hold := func(preimage string) (invoice *pb.Invoice, wait func() clitest.Result) {
		invoice = clitest.Answer[pb.CreateInvoiceResponse](bob, "invoice", "hold", hashOf(preimage), "10000sat").Invoice
		wait = alice.Background("pay", invoice.Text, "--key", "for "+invoice.PaymentHash)
		l.Until("the payment is held", func() bool { return strings.Contains(bob.Text("invoice", "show", invoice.PaymentHash), "held") })
		return invoice, wait
	}

	preimage := strings.Repeat("01", 32)
	invoice, wait := hold(preimage)
	require.EqualValues(l, 10_002_000, clitest.Answer[pb.GetBalanceResponse](alice, "balance").Channels.InFlightMsat)
	impatient := alice.Refusal("pay", invoice.Text, "--key", "for "+invoice.PaymentHash, "--timeout", "300ms")
	require.Equal(l, "no_answer", impatient.Code)
	require.Contains(l, impatient.Message, "--key")
	bob.Text("invoice", "settle", preimage)
	require.Contains(l, wait().Stdout, preimage)
	l.paid(l.alice, l.bob, 10_000_000, clitest.Answer[pb.GetPaymentResponse](alice, "payment", invoice.PaymentHash).Payment)

	invoice, wait = hold(strings.Repeat("02", 32))
	bob.Text("invoice", "cancel", invoice.PaymentHash)
	require.Contains(l, wait().Stderr, "(rejected)")
}

func (l *life) standardSplice() {
	alice := l.alice
	alice.Text("splice", "in", alice.channelID, "50000sat", "--mode", "join", "--key", "old")
	require.Contains(l, alice.Text("splice", "cancel", alice.channelID), "cancelled")
	alice.Text("splice", "in", alice.channelID, "60000sat", "--mode", "join", "--key", "new")
	require.Contains(l, alice.Text("splice", "cancel", alice.channelID, "--splice-key", "old"), "+50000sat", "a repeat spares the newer")
	alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_QUEUED)
	require.Contains(l, alice.Text("splice", "cancel", alice.channelID, "--splice-key", "new"), "cancelled")
	l.checkBooks()

	quote := clitest.Answer[pb.QuoteSpliceResponse](alice.Machine, "splice", "quote", "in", alice.channelID, "300000sat", "--mode", "now", "--sat-per-vbyte", "2")
	alice.Text("splice", "in", alice.channelID, "300000sat", "--mode", "now", "--sat-per-vbyte", "2", "--fee-limit", "20000sat")
	first := l.Broadcast(alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid)
	require.Equal(l, quote.FeeSat, first)
	bumped := clitest.Answer[pb.BumpSpliceResponse](alice.Machine, "splice", "bump", alice.channelID, "--sat-per-vbyte", "12").Channel
	require.Len(l, bumped.Candidates, 2)
	txid, _, _ := strings.Cut(bumped.Candidates[1].FundingOutpoint, ":")
	second := l.Broadcast(txid)
	require.Greater(l, second, 5*first)
	require.Contains(l, l.anyHub().Text("channels"), txid)

	// Payments go on over both candidates, and the new money stays pending up to the third block.
	l.pay(alice, l.bob, 1_230_000)
	l.Mine(2, alice.Machine, l.anyHub())
	pending := clitest.Answer[pb.GetBalanceResponse](alice.Machine, "balance").Channels
	require.EqualValues(l, 300_000, pending.PendingInSat)
	require.Less(l, pending.SpendableMsat, alice.local)
	l.Mine(1, alice.Machine)
	locked := alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	require.Equal(l, txid, locked.Txid)
	require.EqualValues(l, second, locked.FeeSat)
	alice.capacity += 300_000
	alice.local += 300_000_000
	alice.wallet -= 300_000 + locked.FeeSat
}

// waitForTransaction waits until the hub's only settlement has released n transactions.
func (l *life) waitForTransaction(n int) (s *pb.Settlement) {
	l.Until(fmt.Sprint("the settlement has released ", n), func() bool {
		all := clitest.Answer[pb.ListSettlementsResponse](l.anyHub(), "settlement", "list").Settlements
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
	require.Empty(l, clitest.Answer[pb.RunSettlementResponse](l.anyHub(), "settlement", "run").Settlements)
	require.Equal(l, "amount_sat", bob.Refusal("splice", "in", bob.channelID, "100000sat").Field, "his wallet is empty")
	// The timer fires on multiples of its period. Asking just after one puts both in the next.
	time.Sleep(time.Until(time.Now().Truncate(settleEvery).Add(settleEvery + 200*time.Millisecond)))
	in := alice.Background("splice", "in", alice.channelID, "100000sat")
	out := bob.Background("splice", "out", bob.channelID, "150000sat")
	require.Contains(l, in().Stdout, "queued")
	require.Contains(l, out().Stdout, "queued")

	s := l.waitForTransaction(1)
	l.Broadcast(s.Transactions[0].Txid)
	var requested []int64
	for _, r := range clitest.Answer[pb.ListSpliceRequestsResponse](l.anyHub(), "settlement", "requests").Requests {
		require.Equal(l, pb.SpliceStatus_SPLICE_STATUS_PENDING, r.Status)
		requested = append(requested, r.AmountSat)
	}
	require.ElementsMatch(l, []int64{100_000, -150_000}, requested)
	require.Contains(l, l.anyHub().Text("settlement", "requests"), alice.ID)
	require.Contains(l, alice.Text("channel", alice.channelID), "Next settlement")
	id := fmt.Sprint(s.SettlementId)
	require.Equal(l, "fee_budget_sat", l.anyHub().Refusal("settlement", "bump", id, "--sat-per-vbyte", "9000").Field)
	require.Equal(l, "fee_budget_sat", l.anyHub().Refusal("settlement", "bump", id, "--sat-per-vbyte", "20", "--fee-budget", "2000sat").Field)
	l.anyHub().Text("settlement", "bump", id, "--sat-per-vbyte", "20")
	winner := l.waitForTransaction(2).Transactions[1].Txid
	winnerFee := l.Broadcast(winner)
	l.pay(bob, alice, 4_560_000)
	require.EqualValues(l, 100_000, clitest.Answer[pb.GetBalanceResponse](alice.Machine, "balance").Channels.PendingInSat)
	pendingOut := clitest.Answer[pb.GetBalanceResponse](bob.Machine, "balance").Channels.PendingOutSat

	l.confirm()
	added, taken := alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED), bob.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	require.Equal(l, []string{winner, winner}, []string{added.Txid, taken.Txid})
	require.Equal(l, 150_000+taken.FeeSat, pendingOut)
	l.Until("the settlement is locked", func() bool { return strings.Contains(l.anyHub().Text("settlement", "show", id), "locked") })
	alice.capacity += 100_000
	alice.local += 100_000_000
	alice.wallet -= 100_000 + added.FeeSat
	bob.capacity -= pendingOut
	bob.local -= pendingOut * 1000
	bob.wallet += 150_000
	l.hubWallet -= winnerFee - added.FeeSat - taken.FeeSat
}

// loseMachine kills the leader of a phone's shard, and brings it back with an empty disk.
func (l *life) loseMachine() {
	all := l.hub
	leader := *clitest.Answer[pb.GetClusterResponse](l.anyHub(), "cluster", "status").Groups[1+l.shardOf(l.alice.ID)].Leader
	// The phones know one machine each, which may be the one that is lost.
	addrs := strings.Join(clitest.Answer[pb.GetInfoResponse](l.anyHub(), "info").Addresses, ",")
	for _, p := range l.phones() {
		p.Text("connect", all[0].ID+"@"+addrs)
	}
	lost := all[leader]
	lost.Kill()
	l.hub = []*clitest.Machine{all[(leader+1)%3], all[(leader+2)%3]}
	l.checkBooks()
	l.pay(l.alice, l.bob, 7_890_000)

	require.NoError(l, os.RemoveAll(filepath.Join(lost.Dir, "data")))
	clitest.Start(lost)
	l.Until("the machine has caught up", func() bool { return !strings.Contains(lost.Text("cluster", "status"), "WAITING") })
	l.hub = all
}

// override reboots a machine while another is down. It cannot tell that its disk is current, so the
// hub waits, and says why, until the operator vouches for it.
func (l *life) override() {
	all := l.hub
	gone, restarted := all[0], all[1]
	clitest.Kill(gone, restarted)
	if word, err := l.lastWord(restarted); err == nil {
		require.NoError(l, os.Remove(word))
	}
	restarted.Launch()
	l.Until("the machine says why it waits", func() bool {
		return strings.Contains(restarted.Try("cluster", "status").Stdout, "cannot tell whether its disk is current")
	})
	require.Equal(l, "this_disk_is_current", restarted.Refusal("cluster", "override").Field)
	require.EqualValues(l, hubShards+1, clitest.Answer[pb.OverrideRestartResponse](restarted, "cluster", "override", "--this-disk-is-current").Groups)
	l.hub = all[1:]
	l.checkBooks()
	l.pay(l.bob, l.alice, 1_230_000)
	clitest.Start(gone)
	l.hub = all
}

func (l *life) close() {
	l.alice.Text("close", l.alice.channelID)
	l.anyHub().Text("close", l.bob.channelID)
	for _, p := range l.phones() {
		var txid string
		l.Until("the closing transaction is signed", func() bool {
			txid = p.Channel(p.channelID).ClosingTxid
			return txid != ""
		})
		// The hub opened, so it pays the fee, and with it the fractions of a satoshi.
		l.hubWallet += p.capacity - p.local/1000 - l.Broadcast(txid)
		p.wallet += p.local / 1000
	}
	l.confirm()
	for _, p := range l.phones() {
		for _, m := range []*clitest.Machine{p.Machine, l.anyHub()} {
			l.Until("the channel is closed", func() bool { return m.Channel(p.channelID).Status == pb.ChannelStatus_CHANNEL_STATUS_CLOSED })
		}
		p.channelID, p.local = "", 0
	}
}

func (l *life) withdraw() {
	args := []string{"withdraw", l.alice.Text("address"), "200000sat", "--key", "rent"}
	sent := clitest.Answer[pb.WithdrawResponse](l.bob.Machine, args...)
	require.Equal(l, sent.Txid, clitest.Answer[pb.WithdrawResponse](l.bob.Machine, args...).Txid, "a repeat sends nothing")
	l.bob.wallet -= 200_000 + l.Broadcast(sent.Txid)
	l.alice.wallet += 200_000
	l.confirm()
}
