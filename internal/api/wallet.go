package api

import (
	"context"
	"fmt"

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
	_, addresses, _, err := txscript.ExtractPkScriptAddrs(answer.Script, s.node.Params())
	if err != nil || len(addresses) != 1 {
		return nil, fmt.Errorf("the wallet's script %x has no address", answer.Script)
	}
	return &pb.NewAddressResponse{Address: addresses[0].EncodeAddress()}, nil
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
	}
	return ask(ctx, p, s.node.Withdraw, request, func(w *op.Withdrawn) *pb.WithdrawResponse {
		return &pb.WithdrawResponse{Txid: w.TxID.String(), FeeSat: int64(w.Fee)}
	})
}
