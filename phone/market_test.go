package phone_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/network/destination"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAnOfflineStartDoesNotGuessTheMarketsRate(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	defer cancel()
	w := clitest.NewWorld(t)
	net := newNetwork(t, w.Server.URL)
	dir := filepath.Join(w.Root, "phone")
	require.NoError(t, phone.Create(dir, phone.Chain{URL: net.url, User: w.Server.User, Password: w.Server.Password}))
	p, err := phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, p.Close()) }()
	made, err := p.NewAddress(ctx, &pb.NewAddressRequest{})
	require.NoError(t, err)
	script, err := destination.AddressScript(made.Address, &chaincfg.RegressionNetParams)
	require.NoError(t, err)
	_, err = w.Sim.Fund(wire.NewTxOut(700_000, script), wire.NewTxOut(700_000, script), wire.NewTxOut(700_000, script))
	require.NoError(t, err)
	w.Mine(10)
	w.Until("it has its coins", func() bool {
		balance, err := p.GetBalance(ctx, &pb.GetBalanceRequest{})
		require.NoError(t, err)
		return balance.Wallet.SpendableSat > 1_400_000
	})

	require.NoError(t, p.Close())
	net.delay.Store(-1)
	p, err = phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	atMarket := &pb.WithdrawRequest{IdempotencyKey: "market", Address: made.Address, AmountSat: 10_000}
	_, err = p.Withdraw(ctx, atMarket)
	require.ErrorContains(t, err, "fee rate is unknown")
	sent, err := p.Withdraw(ctx, &pb.WithdrawRequest{IdempotencyKey: "chosen", Address: made.Address, AmountSat: 10_000, FeeRateSatPerVbyte: 20})
	require.NoError(t, err)
	_, err = p.BumpTransaction(ctx, &pb.BumpTransactionRequest{Txid: sent.Txid})
	require.ErrorContains(t, err, "fee rate is unknown")

	net.delay.Store(0)
	_, err = p.WaitCurrent(ctx)
	require.NoError(t, err)
	_, err = p.Withdraw(ctx, atMarket)
	require.NoError(t, err)
}
