package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/keeper/keepertest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAFullWalletRecordsNoRefusedCallOfANamedToken(t *testing.T) {
	t.Parallel()
	w, vault := clitest.NewWorld(t), keepertest.New(t, "vault", "--quota-mib", "1").Start()
	m := w.InitNode("phone", 1, "--vault", vault.Address, "--vault-token", vault.Token)[0]
	clitest.Start(m)
	var secret string
	w.Until("the wallet takes changes", func() bool {
		secret = strings.TrimSpace(m.Try("token", "create", "payer", "--methods", "Keysend", "--daily-limit", "1000sat", "--expires", "never").Stdout)
		return secret != ""
	})
	admin, payer := withToken(m, m.Text("token", "admin")), withToken(m, secret)
	rounds := 0
	w.Until("a call is refused and leaves no record", func() bool {
		for err := error(nil); err == nil; {
			_, err = admin.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{AmountMsat: 1000, Description: strings.Repeat("x", 600)})
		}
		rounds++
		key := fmt.Sprint("round ", rounds)
		_, refusal := payer.Keysend(t.Context(), &pb.KeysendRequest{IdempotencyKey: key, NodeId: vault.Address[:66], AmountMsat: 1000})
		log, err := admin.ListAuditLog(t.Context(), &pb.ListAuditLogRequest{PageSize: 1})
		require.Error(t, refusal)
		return err == nil && strings.Contains(refusal.Error(), "makes no invoice or payment") && !strings.Contains(log.Records[0].Request, key)
	})
}
