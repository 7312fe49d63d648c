package node

import (
	"cmp"
	"context"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/splice"
)

// NewAddress returns an unused script of the on-chain wallet.
func (n *Node) NewAddress(ctx context.Context, r *op.NewAddress) (*op.Address, error) {
	if n.cfg.Birth != 0 {
		if err := n.checkAddressesRead(ctx); err != nil {
			return nil, err
		}
	}
	return call[op.Address](ctx, n, group.Control, r)
}

// checkAddressesRead is for a restored node, which knows only from the chain what its former self gave out.
func (n *Node) checkAddressesRead(ctx context.Context) error {
	// A Mark waits for the blocks that are on their way.
	if _, err := n.ask(ctx, group.Control, &op.Mark{}); err != nil {
		return err
	}
	w, err := call[op.Wallet](ctx, n, group.Control, &op.GetWallet{})
	if err == nil && w.Stale != "" {
		return op.Errorf(op.Unavailable, "a restored wallet cannot tell which addresses have been used until it has read the chain: %s", w.Stale)
	}
	return err
}

// GetWallet returns the node's money on chain. Its sums leave out what the channels show as being spliced in, and have what is being spliced out to it.
func (n *Node) GetWallet(ctx context.Context, r *op.GetWallet) (*op.Wallet, error) {
	if n.cfg.Coordinator {
		return call[op.Wallet](ctx, n, group.Control, r)
	}
	wallet, _, err := n.holdings(ctx, r)
	return wallet, err
}

// Withdraw pays from the on-chain wallet.
func (n *Node) Withdraw(ctx context.Context, request *op.Withdraw) (*op.Withdrawn, error) {
	r, arrived := *request, n.arrival(ctx)
	if err := cmp.Or(checkAll(r.All, r.Amount), checkOutput(r.Script, cmp.Or(r.Amount, leastOfAll(r.All))), settleFeeRate(&r.FeeRate, false)); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkAmount("fee_limit_sat", r.FeeLimit, 0), checkLabel(r.Description)); err != nil {
		return nil, err
	}
	r.FeeLimit = 0 // A retry may bring another.
	if err := n.bind(ctx, &r.Key, &r); err != nil {
		return nil, err
	}
	r.FeeLimit = request.FeeLimit
	doubt, err := n.doubtWithdrawal(ctx, r.Key)
	if err != nil {
		return nil, err
	}
	return callKeyed[op.Withdrawn](ctx, n, arrived, group.Control, &r, cmp.Or(doubt, n.checkAllowed(r.Script)))
}

func checkAll(all bool, amount ln.Sat) error {
	if all && amount != 0 {
		return op.BadField("amount_sat", "must be left out with all")
	}
	return nil
}

// leastOfAll stands in for an amount that is not known yet, and is above every dust limit.
func leastOfAll(all bool) ln.Sat {
	if all {
		return splice.MinOutput
	}
	return 0
}

// Transactions lists the wallet's transactions in the chain's order, and then the unconfirmed ones.
func (n *Node) Transactions(ctx context.Context, p Page) (*Listing[op.WalletTx], error) {
	if p.Size < 1 {
		return nil, op.BadField("page_size", "must be at least 1")
	}
	return listControl[op.WalletTx](ctx, n, &op.ListWalletTxs{After: p.After, Limit: p.Size}, p.Size)
}

// BumpTx brings an unconfirmed withdrawal or opening up to a fee rate.
func (n *Node) BumpTx(ctx context.Context, request *op.BumpTx) (*op.Bumped, error) {
	r := *request
	if err := settleFeeRate(&r.FeeRate, false); err != nil {
		return nil, err
	}
	return call[op.Bumped](ctx, n, group.Control, &r)
}
