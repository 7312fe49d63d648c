package api

import (
	"context"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) NewAddress(ctx context.Context, r *pb.NewAddressRequest) (*pb.NewAddressResponse, error) {
	answer, err := s.node.NewAddress(ctx, &op.NewAddress{SwapIn: r.SwapIn, Current: r.Current})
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
	wallet, err := s.node.GetWallet(ctx, &op.GetWallet{WithAddresses: true})
	if err != nil {
		return nil, err
	}
	incoming := s.node.Incoming(ctx, wallet)
	return &pb.GetWalletResponse{
		BlockHeight: wallet.Height, Balance: walletView(wallet, incoming), Coins: each(wallet.Coins, coinView),
		Incoming: each(incoming, func(d *chain.Incoming) *pb.Deposit {
			return &pb.Deposit{Outpoint: d.OutPoint.String(), Address: s.address(d.Script), AmountSat: int64(d.Amount)}
		}),
	}, nil
}

func (s *service) Withdraw(ctx context.Context, r *pb.WithdrawRequest) (*pb.WithdrawResponse, error) {
	p := s.parser()
	request := &op.Withdraw{
		Key: p.key(r.IdempotencyKey), Script: p.script(r.Address, r.AmountSat), Amount: ln.Sat(r.AmountSat), FeeRate: p.feeRate(r.FeeRateSatPerVbyte),
		All: r.All, FeeLimit: ln.Sat(r.FeeLimitSat), Description: r.Description,
	}
	return ask(ctx, p, s.node.Withdraw, request, func(w *op.Withdrawn) *pb.WithdrawResponse {
		return &pb.WithdrawResponse{Txid: w.TxID.String(), FeeSat: int64(w.Fee), AmountSat: int64(w.Amount), LeftOutSat: int64(w.LeftOut), Warning: s.warning(ctx, w.TxID)}
	})
}

func (s *service) ListTransactions(ctx context.Context, r *pb.ListTransactionsRequest) (*pb.ListTransactionsResponse, error) {
	txs, next, err := onePage(ctx, s.parser(), r, s.node.Transactions, func(tx *op.WalletTx) *pb.Transaction {
		return &pb.Transaction{
			Txid: txid(tx.TxID), BlockHeight: tx.Height, ConfirmedAt: timestamp(tx.At),
			SpentSat: int64(tx.Spent), ReceivedSat: int64(tx.Received), FeeSat: int64(tx.Fee), Warning: relayView(tx.Relay),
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

// warning does not wait for a chain server that is known to be out of reach.
func (s *service) warning(ctx context.Context, id chainhash.Hash) string {
	if s.node.Sight().ChainUnsynced != "" {
		return ""
	}
	return refusalView(s.node.Refusal(ctx, id))
}

func relayView(r op.Relay) string {
	if r.Unanswered {
		return "no chain server has taken it yet"
	}
	return refusalView(r.Refusal)
}

func refusalView(reason string) string {
	if reason == "" {
		return ""
	}
	return "the chain server has refused it, so it is sent again after each block and may need a bump: " + text(reason)
}
