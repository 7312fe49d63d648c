package phone_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (w *wallet) history(p *phone.Phone) *pb.ListHistoryResponse {
	list, err := p.ListHistory(w.ctx, &pb.ListHistoryRequest{})
	require.NoError(w, err)
	return list
}

func TestTheHistorySurvivesANewPhoneAndNewServers(t *testing.T) {
	w := newWallet(t)
	w.chain = phone.Chain{Electrum: []string{serveElectrum(w.World, simchain.Honest)}, Vault: w.vault.Address, VaultToken: w.vault.Token}
	old := w.create(w.door)
	defer old.Close()
	bill := clitest.Answer[pb.CreateInvoiceResponse](w.hub, "invoice", "create", "1000sat", "--description", "tea").Invoice.Text
	w.pay(old, bill)
	made, err := old.CreateInvoice(w.ctx, &pb.CreateInvoiceRequest{AmountMsat: 7000, Description: "refund"})
	require.NoError(t, err)
	require.Zero(t, w.hub.Insist("pay", made.Invoice.Text).Status)
	address, err := old.NewAddress(w.ctx, &pb.NewAddressRequest{Current: true})
	require.NoError(t, err)
	w.Send(address.Address, 60_000)

	shop := clitest.Answer[pb.NewAddressResponse](w.hub, "address").Address
	out, err := old.SpliceOut(w.ctx, &pb.SpliceOutRequest{IdempotencyKey: "bike", Channel: w.channel, AmountSat: 50_000, Address: shop, Description: "bike"})
	require.NoError(t, err)
	w.Until("the splice is out, though the hub runs no settlement", func() bool {
		for _, e := range w.history(old).Entries {
			if e.Kind == pb.HistoryKind_HISTORY_KIND_SPLICE_OUT && e.Txid != "" {
				return slices.Contains(w.Mempool(), e.Txid)
			}
		}
		return false
	})
	w.Mine(3, w.hub)
	_, err = old.WaitLocked(w.ctx, out.Splice)
	require.NoError(t, err)
	require.NoError(t, old.HandleWake(w.ctx))

	before, total, told := w.history(old), int64(0), map[string]string{}
	for _, e := range before.Entries {
		require.Equal(t, pb.HistoryStatus_HISTORY_STATUS_SUCCEEDED, e.Status, e)
		total, told[e.Description] = total+e.ChangeMsat, e.Counterparty
	}
	require.Len(t, before.Entries, 5)
	require.Subset(t, told, map[string]string{"tea": w.hub.ID, "refund": "", "bike": shop})
	balance, err := old.GetBalance(w.ctx, &pb.GetBalanceRequest{})
	require.NoError(t, err)
	require.Equal(t, total, balance.TotalMsat)
	require.LessOrEqual(t, balance.Channels.ReserveMsat, balance.Channels.LocalMsat-balance.Channels.SpendableMsat)

	dir := w.newDevice()
	w.onceSealed(func() error {
		_, err := phone.RestoreFromVault(w.ctx, dir, w.chain, w.phrase, phone.RefuseOpen)
		return err
	})
	require.NoError(t, phone.SetElectrum(dir, []string{serveElectrum(w.World, simchain.Honest)}, nil))
	next := w.start(dir)
	defer next.Close()
	_, err = next.WaitCurrent(w.ctx)
	require.NoError(t, err)
	after := w.history(next)
	require.True(t, proto.Equal(before, after), "%v\n%v", before, after)
}
