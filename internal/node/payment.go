package node

import (
	"cmp"
	"context"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/shard"
)

// Pay sends a payment and waits until it has succeeded or failed. A payment that was tried and
// failed is not an error: its Status and Failure say so.
func (n *Node) Pay(ctx context.Context, request *op.Pay) (*op.Payment, error) {
	r := *request
	if err := n.checkPay(&r); err != nil {
		return nil, err
	}
	to := n.shardOf(r.Hash[:])
	r.Bind = nil
	if r.Key == "" {
		r.Key = NewKey()
		return n.attempt(ctx, to, r)
	}
	// The key stands for who gets how much. A retry may bring new hints or another fee limit.
	b := binding(r.Key, &op.Pay{Payee: r.Payee, Hash: r.Hash, Amount: r.Amount})
	if n.shardOf([]byte(r.Key)) == to {
		r.Bind = b
	} else if err := n.storeBinding(ctx, b); err != nil {
		return nil, err
	}
	return n.attempt(ctx, to, r)
}

// attempt pays under the first attempt number that has not been used.
func (n *Node) attempt(ctx context.Context, to group.Index, r op.Pay) (*op.Payment, error) {
	for r.Attempt = 1; ; {
		p, err := call[op.Payment](ctx, n, to, new(r))
		if err != nil || !p.Earlier {
			return p, err
		}
		r.Attempt = p.Attempts + 1
	}
}

// checkPay leaves the keys along the route to the switch, which finds a bad one for free when it
// builds the onion.
func (n *Node) checkPay(r *op.Pay) error {
	switch {
	case r.Payee == ln.NodeID{}:
		return op.BadField("node_id", "is required")
	case r.Payee == n.ID():
		return op.Errorf(op.Invalid, "a node cannot pay itself")
	case r.Keysend != nil && r.Keysend.Hash() != r.Hash:
		return op.BadField("payment_hash", "is not the hash of the preimage")
	}
	if r.Channel != 0 {
		if _, err := n.shardOfAlias(r.Channel); err != nil {
			return err
		}
	}
	return cmp.Or(checkKey(r.Key), checkAmount("amount_msat", r.Amount, 1),
		checkAmount("fee_limit_msat", r.FeeLimit, 0), checkHints(r.Hints))
}

// Keysend asks for a payment without an invoice. Its fields mean what they do in op.Pay.
type Keysend struct {
	Key      string
	Payee    ln.NodeID
	Amount   ln.Msat
	Hints    [][]ln.Hop
	FeeLimit ln.Msat
	Channel  ln.ShortID
}

// Keysend pays without an invoice, as Pay does.
func (n *Node) Keysend(ctx context.Context, r *Keysend) (*op.Payment, error) {
	key := r.Key
	if key == "" {
		key = NewKey()
	}
	preimage := n.keysendPreimage(key)
	return n.Pay(ctx, &op.Pay{
		Key: key, Payee: r.Payee, Hash: preimage.Hash(), Amount: r.Amount, Keysend: &preimage,
		Hints: r.Hints, FeeLimit: r.FeeLimit, Channel: r.Channel,
		FinalDelta: shard.PhoneDeadlines.Claim, // no invoice says that the payee needs less
	})
}

// KeysendHash returns the payment hash of the keysend with the given idempotency key.
func (n *Node) KeysendHash(key string) ln.Hash { return n.keysendPreimage(key).Hash() }

// keysendPreimage is the same on every machine and after any crash, so a repeated keysend is a
// repeated hash, which is never paid twice. The seed keeps it from anyone who guesses the key.
func (n *Node) keysendPreimage(key string) ln.Preimage {
	return n.ring.Secret("keysend preimage", []byte(key))
}

// GetPayment returns a payment that this node sent, as it is now.
func (n *Node) GetPayment(ctx context.Context, r *op.GetPayment) (*op.Payment, error) {
	return call[op.Payment](ctx, n, n.shardOf(r.Hash[:]), r)
}
