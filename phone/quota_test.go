package phone_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/keeper/keepertest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// The end of a pass can make a little room again, so the test fills the wallet anew until it has stayed full for a whole round.
func TestAFullWalletStoresNothingOfTheCallsThatItRefuses(t *testing.T) {
	w := newWallet(t)
	w.vault = keepertest.New(t, "vault", "--quota-mib", "1").Start()
	w.chain.Vault, w.chain.VaultToken = w.vault.Address, w.vault.Token
	p := w.create(w.door)
	defer p.Close()
	keysend := func(key string, amount int64) error {
		_, err := p.Keysend(w.ctx, &pb.KeysendRequest{IdempotencyKey: key, NodeId: w.hub.ID, AmountMsat: amount})
		return err
	}
	w.Until("a first keysend is made", func() bool { return keysend("first", 1000) == nil })
	refused := func(err error) bool {
		return err != nil && strings.Contains(err.Error(), "makes no invoice or payment")
	}
	newestRecord := func() string {
		log, err := p.ListAuditLog(w.ctx, &pb.ListAuditLogRequest{PageSize: 1})
		require.NoError(t, err)
		return log.Records[0].Request
	}
	info, err := p.GetInfo(w.ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	fill := func() {
		for err := error(nil); err == nil; {
			_, err = p.CreateInvoice(w.ctx, &pb.CreateInvoiceRequest{AmountMsat: 1000, Description: strings.Repeat("x", 600)})
		}
	}

	rounds := 0
	w.Until("the wallet stays full", func() bool {
		fill()
		rounds++
		key, before := fmt.Sprint("round ", rounds), newestRecord()
		// A key that had been kept would make the second call a conflict.
		return refused(keysend(key, 1000)) && refused(keysend(key, 2000)) && newestRecord() == before
	})
	require.NoError(t, keysend("first", 1000), "a repeat is still answered")
	w.Until("a stranger's keysend is refused", func() bool {
		fill()
		return strings.Contains(w.hub.Try("keysend", info.NodeId, "1sat").Stderr, "unavailable")
	})
}
