package api

import (
	"context"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) NewAddress(ctx context.Context, _ *pb.NewAddressRequest) (*pb.NewAddressResponse, error) {
	answer, err := s.node.NewAddress(ctx, &op.NewAddress{})
	if err != nil {
		return nil, err
	}
	return &pb.NewAddressResponse{Address: s.address(answer.Script)}, nil
}

// address is empty for a script that has none.
func (s *service) address(script []byte) string {
	_, addresses, _, err := txscript.ExtractPkScriptAddrs(script, s.node.Params())
	if err != nil || len(addresses) != 1 {
		return ""
	}
	return addresses[0].EncodeAddress()
}

func (s *service) GetWallet(ctx context.Context, _ *pb.GetWalletRequest) (*pb.GetWalletResponse, error) {
	wallet, err := s.node.GetWallet(ctx, &op.GetWallet{})
	if err != nil {
		return nil, err
	}
	return &pb.GetWalletResponse{BlockHeight: wallet.Height, Balance: walletView(wallet), Coins: each(wallet.Coins, coinView)}, nil
}

func (s *service) Withdraw(ctx context.Context, r *pb.WithdrawRequest) (*pb.WithdrawResponse, error) {
	p := s.parser()
	request := &op.Withdraw{
		Key: p.key(r.IdempotencyKey), Script: p.script(r.Address), Amount: ln.Sat(r.AmountSat), FeeRate: p.feeRate(r.FeeRateSatPerVbyte),
		All: r.All,
	}
	return ask(ctx, p, s.node.Withdraw, request, func(w *op.Withdrawn) *pb.WithdrawResponse {
		return &pb.WithdrawResponse{Txid: w.TxID.String(), FeeSat: int64(w.Fee), AmountSat: int64(w.Amount)}
	})
}

func (s *service) ListTransactions(ctx context.Context, r *pb.ListTransactionsRequest) (*pb.ListTransactionsResponse, error) {
	txs, next, err := onePage(ctx, s.parser(), r, s.node.Transactions, func(tx *op.WalletTx) *pb.Transaction {
		return &pb.Transaction{
			Txid: txid(tx.TxID), BlockHeight: tx.Height, ConfirmedAt: timestamp(tx.At),
			SpentSat: int64(tx.Spent), ReceivedSat: int64(tx.Received), FeeSat: int64(tx.Fee),
		}
	})
	return &pb.ListTransactionsResponse{Transactions: txs, NextPageToken: next}, err
}

func (s *service) BumpTransaction(ctx context.Context, r *pb.BumpTransactionRequest) (*pb.BumpTransactionResponse, error) {
	p := s.parser()
	request := &op.BumpTx{FeeRate: p.feeRate(r.FeeRateSatPerVbyte)}
	p.hex("txid", r.Txid, request.TxID[:])
	slices.Reverse(request.TxID[:]) // a txid is written backwards
	return ask(ctx, p, s.node.BumpTx, request, func(b *op.Bumped) *pb.BumpTransactionResponse {
		return &pb.BumpTransactionResponse{Txid: txid(b.TxID), FeeSat: int64(b.Fee)}
	})
}
