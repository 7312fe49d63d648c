package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// splitting is a hub that began with two shards.
type splitting struct{ *changing }

func newSplitting(t *testing.T, program string) splitting {
	return splitting{&changing{life: beginMixed(t, program, program)}}
}

func (s splitting) status() *pb.GetClusterResponse {
	return clitest.Answer[pb.GetClusterResponse](s.anyHub(), "cluster", "status", "--wait", "--timeout", "3m")
}

func (s splitting) split(args ...string) *pb.Move {
	return clitest.Answer[pb.SplitShardResponse](s.anyHub(), slices.Concat([]string{"cluster"}, args, []string{"--wait", "--timeout", "3m"})...).Move
}

func TestTheOperatorSplitsShards(t *testing.T) {
	t.Parallel()
	s := newSplitting(t, "")
	s.amidWork(func() {
		first := s.split("split", "0", "--key", "once")
		require.Equal(t, []any{"16384-32767", int32(2), "done"}, []any{first.Slots, first.ToShard, first.Phase})
		require.Equal(t, first.Id, s.split("split", "0", "--key", "once").Id)
		require.Equal(t, "idempotency_key", s.anyHub().Refusal("cluster", "split", "1", "--key", "once").Field)
		for _, p := range s.phones() {
			require.NotContains(t, s.split("isolate", p.ID).Slots, "-")
		}
		s.split("split", "1")
		require.Len(t, s.status().Groups, 7)
	})
	hub := s.anyHub()
	require.EqualValues(t, 6, metric(hub, "spliced_shards"))
	require.Contains(t, hub.Refusal("cluster", "isolate", s.alice.ID).Message, "already has shard 3")
	require.Contains(t, hub.Refusal("cluster", "split", "3").Message, "only one slot")
	require.Equal(t, "not_found", hub.Refusal("cluster", "split", "65536").Code)
	require.Equal(t, "not_found", hub.Refusal("cluster", "cancel", "1").Code)
	require.Equal(t, "node_id", hub.Refusal("cluster", "isolate", "alice").Field)
	require.Equal(t, "unsupported", s.alice.Refusal("cluster", "split", "0").Code)

	for _, m := range s.hub {
		m.Kill()
	}
	require.NoError(t, os.RemoveAll(filepath.Join(s.hub[1].Dir, "data")))
	clitest.Start(s.hub...)
	require.Len(t, s.status().Groups, 7)
	s.run(s.checkBooks, s.payInvoices, s.close)
}

func TestTheOperatorMergesShards(t *testing.T) {
	t.Parallel()
	s := newSplitting(t, "")
	s.amidWork(func() {
		s.split("split", "0")
		s.split("merge", "0", "1")
		s.split("split", "1")
		s.split("merge", "2", "3")
		require.Equal(t, "done", s.split("merge", "1", "3").Phase)
		require.Equal(t, "0-65535", s.status().Groups[4].Slots)
	})
	require.Equal(t, "not_found", s.anyHub().Refusal("cluster", "merge", "3", "0").Code)
	require.Equal(t, "into", s.anyHub().Refusal("cluster", "merge", "3", "3").Field)
}

func TestAHubOfOneMachineSplitsShards(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	v.hub.Text("cluster", "isolate", v.alice.ID, "--wait")
	v.hub.Kill()
	clitest.Start(v.hub)
	v.rest()
	v.alice.Text("pay", invoiceFrom(v.hub).Text)
}

func TestAHubGrowsByAddingMachines(t *testing.T) {
	t.Parallel()
	newSplitting(t, "").growAndShrink()
}

func TestAnUpgradedHubGrowsByAddingMachines(t *testing.T) {
	withReleases(t, []string{oldestPeer}, func(t *testing.T, old release) {
		s := newSplitting(t, old.program)
		s.markEvents()
		s.Release = ""
		s.upgradeAtOnce()
		s.checkBooks()
		s.growAndShrink()
	})
}

func (s splitting) growAndShrink() {
	s.machines = slices.Clone(s.hub)
	s.amidWork(func() {
		s.add().Launch()
		s.add().Launch()
		s.use(3, 4)
		cluster := s.status()
		require.Len(s, cluster.Groups, 1+16)
		for _, m := range cluster.Machines {
			require.GreaterOrEqual(s, m.Leads, int32(2))
		}
		s.anyHub().Text("cluster", "drain", "0")
		s.anyHub().Text("cluster", "drain", "1")
		s.status()
		s.machines[0].Stop(syscall.SIGTERM)
		s.machines[1].Stop(syscall.SIGTERM)
		s.use(2, 3, 4)
	})
}

// amidWork runs change with a settlement open, a payment held and others flowing. It then checks the books, the hub's
// keys and listings, and an event cursor from before.
func (s splitting) amidWork(change func()) {
	if s.cursor == "" {
		s.markEvents()
	}
	keyed := func() (hashes []string) {
		for i := range 12 {
			invoice := clitest.Answer[pb.CreateInvoiceResponse](s.anyHub(), "invoice", "create", "1000sat", "--key", fmt.Sprint(i)).Invoice
			hashes = append(hashes, invoice.PaymentHash)
		}
		s.insist(&phone{Machine: s.anyHub()}, "keysend", s.bob.ID, "3000sat", "--key", "tip", "--json")
		return hashes
	}
	invoices := keyed()
	s.bob.local += 3_000_000
	s.alice.Text("splice", "in", s.alice.channelID, "100000sat")
	s.bob.Text("splice", "out", s.bob.channelID, "150000sat")
	settlement := s.settleWithBump()
	preimage := strings.Repeat("09", 32)
	held := clitest.Answer[pb.CreateInvoiceResponse](s.bob.Machine, "invoice", "hold", hashOf(preimage), "10000sat").Invoice
	paying := s.alice.Background("pay", held.Text, "--timeout", "30m")
	s.Until("the payment is held", func() bool { return strings.Contains(s.bob.Text("invoice", "show", held.PaymentHash), "held") })

	s.whilePaying(change)

	s.bob.Text("invoice", "settle", preimage)
	require.Contains(s, paying().Stdout, preimage)
	s.paid(s.alice, s.bob, 10_000_000, clitest.Answer[pb.GetPaymentResponse](s.alice.Machine, "payment", held.PaymentHash).Payment)
	s.confirm()
	s.hubWallet -= s.Fee(s.Tx(settlement)) - s.resized(s.alice, settlement, 100_000) - s.resized(s.bob, settlement, -150_000)
	require.Equal(s, invoices, keyed())
	s.checkBooks()
	require.Len(s, clitest.Answer[pb.ListInvoicesResponse](s.anyHub(), "invoice", "list").Invoices, len(invoices))
	export := s.anyHub().Try("export")
	require.Zero(s, export.Status, export.Stderr)
	require.NotContains(s, export.Stderr, "Not reconciled")

	for _, hash := range invoices {
		s.anyHub().Text("invoice", "cancel", hash)
	}
	events := s.subscribe(s.cursor)
	defer events.Close()
	seen := map[string][]pb.InvoiceStatus{}
	for count := 0; count < 2*len(invoices); {
		require.True(s, events.Receive(), events.Err())
		for _, e := range events.Msg().Events {
			if invoice := e.GetInvoice(); invoice != nil {
				require.NotEmpty(s, invoice.Text)
				seen[invoice.PaymentHash], count = append(seen[invoice.PaymentHash], invoice.Status), count+1
			}
		}
	}
	for _, hash := range invoices {
		require.Equal(s, []pb.InvoiceStatus{pb.InvoiceStatus_INVOICE_STATUS_OPEN, pb.InvoiceStatus_INVOICE_STATUS_CANCELLED}, seen[hash])
	}
}
