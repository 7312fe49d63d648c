package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func historyOf(m *clitest.Machine) (id string) {
	m.Until("the node names its history", func() bool {
		id = clitest.Answer[pb.GetInfoResponse](m, "info").History
		return id != ""
	})
	return id
}

func TestAKeyWithItsHistoryBeginsNothingAfterARestore(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	shop := shopServer(t, withToken(v.bob, v.bob.Text("token", "invoice")), nil)
	host := shop.Listener.Addr().String()
	v.hub.Edit("spliced.toml", "[wallet]", fmt.Sprintf("[lnurl]\nprivate_hosts = [%q]\n[wallet]", host))
	v.open()
	history, address := historyOf(v.hub), v.bob.Text("address")
	with := func(key string, command ...string) []string {
		return append(command, "--key", key, "--history", history)
	}
	kept := with("kept", "keysend", v.bob.ID, "1000sat")
	v.hub.Insist(kept...)
	paid := clitest.Answer[pb.KeysendResponse](v.hub, kept...).Payment

	data, backup := filepath.Join(v.hub.Dir, "data"), filepath.Join(v.Root, "backup")
	v.hub.Stop(syscall.SIGTERM)
	require.NoError(t, os.CopyFS(backup, os.DirFS(data)))
	clitest.Start(v.hub)
	require.Equal(t, history, historyOf(v.hub), "a restart loses nothing")
	lost := [][]string{
		with("address", "pay", "shop@"+host, "1000sat"), with("keysend", "keysend", v.bob.ID, "2000sat"), with("withdraw", "withdraw", address, "50000sat"),
		with("open", "open", v.bob.ID, "200000sat"), with("invoice", "invoice", "create", "1sat"),
	}
	for _, command := range lost {
		require.Zero(t, v.hub.Insist(command...).Status, command)
	}

	v.hub.Stop(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.CopyFS(data, os.DirFS(backup)))
	clitest.Start(v.hub)
	restored := historyOf(v.hub)
	require.NotEqual(t, history, restored)
	require.Contains(t, v.hub.Try(with("halted", "invoice", "create", "1sat")...).Stderr, "stale backup")
	v.hub.Text("recover")
	v.hub.Stop(syscall.SIGTERM)
	clitest.Start(v.hub)
	require.Equal(t, restored, historyOf(v.hub))
	for _, command := range append(lost, with("splice", "splice", "out", "16000000x1x1", "50000sat"), with("settle", "settlement", "run")) {
		const unknownOutcome = 3
		refusal := v.hub.Try(command...)
		require.Equal(t, unknownOutcome, refusal.Status, command)
		require.Contains(t, refusal.Stderr, "history", command)
	}
	require.Equal(t, paid.PaymentHash, clitest.Answer[pb.KeysendResponse](v.hub, kept...).Payment.PaymentHash)

	made, err := withToken(v.hub, v.hub.Text("token", "admin")).CreateToken(t.Context(), &pb.CreateTokenRequest{Name: "t", Methods: []string{"SpliceOut"}, Unlimited: true})
	require.NoError(t, err)
	_, err = withToken(v.hub, made.Secret).SpliceOut(t.Context(), &pb.SpliceOutRequest{IdempotencyKey: "k", Channel: strings.Repeat("ab", 32), AmountSat: 50_000})
	require.Equal(t, "outcome_unknown", api.Detail(err).GetCode(), "the backup may lack the channel")

	v.hub.Text("invoice", "create", "1sat", "--key", "new", "--history", restored)
	v.hub.Text("invoice", "create", "1sat", "--key", "invoice") // With no history, the node takes the lost key for a new one.
}

func TestTheHistoryCanBeRequiredAndTheCLIAddsItOnlyToItsOwnKeys(t *testing.T) {
	t.Parallel()
	m := clitest.NewWorld(t).InitNode("shop", 1)[0]
	m.Edit("spliced.toml", "require_history = false", "require_history = true")
	clitest.Start(m)
	history := historyOf(m)
	m.Text("invoice", "create", "1sat")
	require.Equal(t, "history", m.Refusal("invoice", "create", "1sat", "--key", "order").Field)
	require.Equal(t, "--history", m.Refusal("invoice", "create", "1sat", "--history", history).Field)
	m.Text("invoice", "create", "1sat", "--key", "order", "--history", history)

	admin := withToken(m, m.Text("token", "admin"))
	_, err := admin.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{IdempotencyKey: "k", History: history})
	require.Equal(t, "attempt_token", api.Detail(err).GetField())
	for named, code := range map[string]string{history: "not_found", "another": "outcome_unknown"} {
		_, err = admin.GetPayment(t.Context(), &pb.GetPaymentRequest{IdempotencyKey: "k", History: named})
		require.Equal(t, code, api.Detail(err).GetCode())
	}
}

func TestASealedRestoreKeepsTheHistory(t *testing.T) {
	v := newVaulted(t, true)
	history := historyOf(v.alice)
	v.pay(v.alice, v.hub)
	v.awaitSeal(v.alice)
	v.alice.Kill()
	require.Equal(t, history, historyOf(v.restore("next")))
}

func TestAKeyWithNoHistoryIsUnknownUntilTheRetriesHaveEnded(t *testing.T) {
	t.Parallel()
	m := clitest.NewWorld(t).InitNode("shop", 1)[0]
	clitest.Start(m)
	m.Stop(syscall.SIGTERM)
	m.Text("recover", "--declare-stale")
	clitest.Start(m)
	m.Text("recover")
	history := historyOf(m)
	refused := func(flags ...string) bool {
		const payee = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"
		return strings.Contains(m.Try(append([]string{"keysend", payee, "1sat"}, flags...)...).Stderr, "--retries-ended")
	}
	require.True(t, refused("--key", "old"))
	require.False(t, refused("--key", "named", "--history", history))
	require.False(t, refused())
	require.True(t, recoveryOf(m).AwaitsRetries)
	m.Text("recover", "--retries-ended")
	require.False(t, recoveryOf(m).AwaitsRetries)
	require.False(t, refused("--key", "new"))
	require.True(t, refused("--key", "old"))
}
