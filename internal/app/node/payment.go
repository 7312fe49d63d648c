package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard"
)

// Pay sends a payment and waits until it has succeeded or failed. A payment that was tried and
// failed is not an error: its Status and Failure say so.
func (n *Node) Pay(ctx context.Context, request *op.Pay) (*op.Payment, error) {
	return n.pay(ctx, n.arrival(ctx), *request, nil)
}

// pay takes an obstacle as callKeyed does. That leaves the key unbound.
func (n *Node) pay(ctx context.Context, arrived time.Time, r op.Pay, obstacle error) (*op.Payment, error) {
	if err := n.checkPay(&r); err != nil {
		return nil, err
	}
	to := n.shardOf(r.Hash[:])
	r.Bind = nil
	var err error
	if r.NoHistory, err = n.lacksHistory(ctx, string(r.Hash[:])); err != nil {
		return nil, err
	}
	switch {
	case r.Key == "":
		r.Key = NewKey()
	case obstacle != nil:
	case !n.cfg.Coordinator && n.shardOf([]byte(r.Key)) == to: // On a hub, a move may part the two.
		r.Bind = payBinding(&r)
	default:
		if _, err := n.storeBinding(ctx, payBinding(&r)); err != nil {
			return nil, err
		}
	}
	return callKeyed[op.Payment](ctx, n, arrived, to, &r, obstacle)
}

// payBinding has the key stand for who gets how much. A retry may bring new hints or another fee limit.
func payBinding(r *op.Pay) *op.BindKey {
	b := binding(r.Key, &op.Pay{Payee: r.Payee, Hash: r.Hash, Amount: r.Amount})
	if r.Keysend == nil {
		b.Salt = slices.Clone(r.Hash[:])
	}
	return b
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
	NoFee    bool
	Channel  ln.ShortID
}

// Keysend pays without an invoice, as Pay does.
func (n *Node) Keysend(ctx context.Context, r *Keysend) (*op.Payment, error) {
	arrived := n.arrival(ctx)
	pay := &op.Pay{
		Key: cmp.Or(r.Key, NewKey()), Payee: r.Payee, Amount: r.Amount, Hints: r.Hints, FeeLimit: r.FeeLimit, NoFee: r.NoFee, Channel: r.Channel,
		FinalDelta: shard.PhoneDeadlines.Claim, // no invoice says that the payee needs less
	}
	if err := n.checkPay(pay); err != nil {
		return nil, err
	}
	bindingOf := func(key string) *op.BindKey { // The digest cannot depend on the salt.
		return binding(key, &op.Pay{Payee: r.Payee, Hash: n.keysendPreimage(key, nil).Hash(), Amount: r.Amount})
	}
	if err := n.claim(ctx, pay.Key, SpendingKeys, func(key string) [32]byte { return bindingOf(key).Digest }); err != nil {
		return nil, err
	}
	noHistory, err := n.lacksHistory(ctx, pay.Key)
	if err != nil {
		return nil, err
	}
	b := bindingOf(pay.Key)
	b.Salt, b.NoHistory = make([]byte, saltSize), noHistory
	rand.Read(b.Salt)
	if r.Key != "" {
		tag := ln.NewKeysendTag(n.ring.Secret("keysend tag", b.Digest[:]), r.Payee)
		b.Salt = append(tag[:], b.Salt...)[:op.TaggedSaltSize]
	}
	bound, err := n.bindHistory(ctx, b)
	if err != nil {
		return nil, err
	}
	pay.Keysend = new(n.keysendPreimage(pay.Key, bound.Salt))
	pay.Hash, pay.NoHistory = pay.Keysend.Hash(), noHistory
	return callKeyed[op.Payment](ctx, n, arrived, n.shardOf(pay.Hash[:]), pay, nil)
}

const saltSize = 16

// keysendPreimage is the same on every machine and after any crash, so a repeated keysend is a repeated hash, which
// is never paid twice. The seed keeps it from anyone who guesses the key. The salt is stored with the key, so a node
// that has forgotten a key never sends a preimage that its peer has seen. The keys of format 5 have none.
func (n *Node) keysendPreimage(key string, salt []byte) ln.Preimage {
	if len(salt) == 0 {
		return n.ring.Secret("keysend preimage", []byte(key))
	}
	preimage := n.ring.Secret("salted keysend preimage", slices.Concat(salt, []byte(key)))
	if len(salt) == op.TaggedSaltSize {
		copy(preimage[:], salt[:len(ln.KeysendTag{})])
	}
	return preimage
}

// GetPaymentByKey is GetPayment for the payment with an idempotency key.
func (n *Node) GetPaymentByKey(ctx context.Context, r *op.FindKey) (*op.Payment, error) {
	if err := checkKey(r.Key); err != nil {
		return nil, err
	}
	bound, err := call[op.Bound](ctx, n, n.shardOf([]byte(r.Key)), r)
	if err != nil {
		return nil, err
	}
	var hash ln.Hash
	offered, _ := bolt12.ParseInvoice(string(bound.Salt))
	switch fetched, _ := decodeInvoice(billIn(string(bound.Salt)).Invoice); {
	case offered != nil:
		hash = offered.Hash
	case fetched != nil:
		hash = fetched.Hash
	case len(bound.Salt) == len(hash):
		hash = ln.Hash(bound.Salt)
	default:
		return n.GetPayment(ctx, &op.GetPayment{Hash: n.keysendPreimage(r.Key, bound.Salt).Hash()})
	}
	payment, err := n.GetPayment(ctx, &op.GetPayment{Hash: hash})
	if err == nil && payment.Key != r.Key { // A server may give one invoice twice.
		return nil, errAnotherKeys(payment)
	}
	return payment, err
}

// errAnotherKeys is for a key whose invoice another has tried. After a restore, both tries can be unknown.
func errAnotherKeys(p *op.Payment) *op.Error {
	if p.Status == op.PaymentUnknown {
		return op.Errorf(op.OutcomeUnknown, "another key has also tried this key's invoice, and it is unknown whether payment %v was made", p.Hash)
	}
	return op.Errorf(op.Conflict, "this key has paid nothing, and its invoice's payment %v belongs to another key", p.Hash)
}

// GetPayment returns a payment that this node sent, as it is now.
func (n *Node) GetPayment(ctx context.Context, r *op.GetPayment) (*op.Payment, error) {
	p, err := call[op.Payment](ctx, n, n.shardOf(r.Hash[:]), r)
	if failure, ok := errors.AsType[*op.Error](err); ok && failure.Code == op.NotFound && n.cfg.Forwards != nil {
		hinted := *failure
		hinted.Message += "; look up a customer's payment with `spliced forwards`"
		return nil, &hinted
	}
	return p, err
}
