package main

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestWhatAnIntegratorNeeds(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "4", "--listen", clitest.FreeAddrs(1), "--settle-every", "never")[0]
	alice, bob := w.InitNode("alice", 1)[0], w.InitNode("bob", 1)[0]
	clitest.Start(hub, alice, bob)
	hub.Fund(10_000_000, 10_000_000)
	w.Mine(3, hub)
	for _, p := range []*clitest.Machine{alice, bob} {
		p.Text("connect", hub.ID+"@"+clitest.Answer[pb.GetInfoResponse](hub, "info").Addresses[0])
	}
	w.Broadcast(clitest.Answer[pb.OpenChannelsResponse](hub, "open", alice.ID, "0.01btc", bob.ID, "0.01btc", "--push", "400000sat").Txid)
	w.Mine(3, hub, alice, bob)
	w.Until("the channels are open", func() bool {
		return clitest.AtRest(clitest.Answer[pb.ListChannelsResponse](alice, "channels").Channels[0]) &&
			clitest.AtRest(clitest.Answer[pb.ListChannelsResponse](bob, "channels").Channels[0])
	})
	create := func(m *clitest.Machine, args ...string) *pb.Invoice {
		return clitest.Answer[pb.CreateInvoiceResponse](m, append([]string{"invoice", "create"}, args...)...).Invoice
	}

	// Decoding and quoting.
	bill := create(bob, "50000sat", "-m", "tea")
	decoded := clitest.Answer[pb.DecodeInvoiceResponse](alice, "invoice", "decode", bill.Text)
	require.Equal(t, []any{bob.ID, bill.PaymentHash, int64(50_000_000), "tea", hub.ID},
		[]any{decoded.NodeId, decoded.PaymentHash, decoded.AmountMsat, decoded.Description, decoded.RouteHints[0].Hops[0].NodeId})
	require.Equal(t, "invalid", alice.Refusal("invoice", "decode", bill.Text+"q").Code)
	quote := clitest.Answer[pb.QuotePaymentResponse](alice, "quote", bill.Text)
	require.Positive(t, quote.FeeMsat)
	require.Equal(t, quote.FeeMsat, clitest.Answer[pb.PayInvoiceResponse](alice, "pay", bill.Text).Payment.FeeMsat)
	require.Equal(t, "insufficient_funds", alice.Refusal("quote", create(bob, "500000sat").Text).Code)

	// Keys, ids and lists, on a node of several shards.
	older := create(hub, "1sat")
	order := []string{"700sat", "--key", "k1", "--external-id", "=order 7"}
	first := create(hub, order...)
	require.Equal(t, first.Text, create(hub, order...).Text)
	require.Equal(t, "conflict", hub.Refusal("invoice", "create", "701sat", "--key", "k1").Code)
	alice.Text("pay", first.Text, "--key", "p1")
	newer := create(hub, "2sat")
	list := func(args ...string) (texts []string) {
		for _, i := range clitest.Answer[pb.ListInvoicesResponse](hub, append([]string{"invoice", "list"}, args...)...).Invoices {
			texts = append(texts, i.Text)
		}
		return texts
	}
	since := first.CreatedAt.AsTime().Format(time.RFC3339Nano)
	require.Equal(t, []string{newer.Text, first.Text}, list("--from", since))
	require.Equal(t, []string{older.Text}, list("--until", since))
	require.Equal(t, []string{newer.Text, older.Text}, list("--status", "open"))
	require.Equal(t, []string{first.Text}, list("--external-id", "=order 7", "--status", "paid"))
	require.Empty(t, clitest.Answer[pb.ListPaymentsResponse](alice, "payments", "--status", "failed").Payments)
	require.Equal(t, "invalid", hub.Refusal("prune", time.Now().Format(time.DateOnly)).Code)
	require.Zero(t, clitest.Answer[pb.PruneHistoryResponse](hub, "prune", "2020-01-01").Invoices)

	// An export by date.
	address := bob.Text("address")
	w.Broadcast(clitest.Answer[pb.WithdrawResponse](hub, "withdraw", address, "30000sat", "--key", "w1").Txid)
	w.Mine(1, hub)
	rows, err := csv.NewReader(strings.NewReader(hub.Try("export", "--from", since).Stdout)).ReadAll()
	require.NoError(t, err)
	last := map[string][]string{}
	for _, row := range rows[1:] {
		last[row[1]] = row[11:]
	}
	require.Equal(t, []string{"", "", "k1", "'=order 7", "0"}, last["receipt"])
	require.Equal(t, []string{"", address, "w1", "", "0"}, last["withdrawal"])
	require.NotContains(t, last, "open")
	before := clitest.Answer[pb.ExportBooksResponse](hub, "export", "--until", since).Reconciliation
	after := clitest.Answer[pb.ExportBooksResponse](hub, "export", "--from", since).Reconciliation
	require.Equal(t, []int64{before.ClosingWalletMsat, after.WalletMsat}, []int64{after.OpeningWalletMsat, after.ClosingWalletMsat})
	require.Contains(t, alice.Try("export").Stdout, ","+hub.ID+",,p1,,0\n")

	t.Run("curl", func(t *testing.T) { runCurlExamples(t, hub, first.Text) })
	rotateToken(hub)
}

// runCurlExamples runs the manual's commands as they are printed, but for the address and the directory.
func runCurlExamples(t *testing.T, hub *clitest.Machine, invoice string) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("it needs curl")
	}
	base, _, _ := strings.Cut(hub.Text("page"), "/#")
	examples := regexp.MustCompile("(?s)```sh\n(curl .*?)```").FindAllStringSubmatch(readText(t, "../../docs/api.md"), -1)
	wanted := []string{`"description":"tea"`, invoice, `"reconciliation"`}
	require.Len(t, examples, len(wanted))
	for i, example := range examples {
		ctx, cancel := context.WithTimeout(t.Context(), clitest.Patience)
		script := strings.NewReplacer("http://127.0.0.1:9835", base, "~/.spliced", hub.Dir).Replace(example[1])
		curl := exec.CommandContext(ctx, "sh", "-c", "exec "+script)
		output, err := curl.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, curl.Start())
		lines, found := bufio.NewScanner(output), false
		lines.Buffer(nil, 1<<20)
		for !found && lines.Scan() {
			require.True(t, json.Valid(lines.Bytes()), lines.Text())
			found = strings.Contains(strings.ReplaceAll(lines.Text(), " ", ""), wanted[i])
		}
		cancel()
		_ = curl.Wait() // The stream of events ends only by being killed.
		require.True(t, found, script)
	}
}

func rotateToken(hub *clitest.Machine) {
	old, path := hub.Text("token", "read-only"), filepath.Join(hub.Dir, "token")
	accepts := func(token string) bool {
		status, _ := get(hub, "/metrics", token)
		return status == http.StatusOK
	}
	restart := func() {
		hub.Stop(syscall.SIGTERM)
		clitest.Start(hub)
	}
	require.NoError(hub, os.Rename(path, path+".old"))
	require.NoError(hub, os.WriteFile(path, []byte("a-new-token-of-some-length\n"), 0o600))
	restart()
	require.Equal(hub, []bool{true, true}, []bool{accepts(old), accepts(hub.Text("token", "read-only"))})
	require.NoError(hub, os.Remove(path+".old"))
	restart()
	require.Equal(hub, []bool{false, true}, []bool{accepts(old), accepts(hub.Text("token", "read-only"))})
}
