package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"time"

	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/refusal"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnurl"
	"harborlane.example/spliced/internal/op"
)

// lnurlClient is an *lnurl.Client.
type lnurlClient interface {
	Terms(ctx context.Context, address *url.URL) (*lnurl.Terms, error)
	Invoice(ctx context.Context, address *url.URL, amount ln.Msat) (string, error)
}

// PayAddress asks to pay a Lightning address or an LNURL. Its other fields mean what they do in op.Pay.
type PayAddress struct {
	Key string
	// Address comes from lnurl.Parse.
	Address  *url.URL
	Amount   ln.Msat
	FeeLimit ln.Msat
	NoFee    bool
	Channel  ln.ShortID
}

// ResolveAddress asks a Lightning address's server what it accepts.
func (n *Node) ResolveAddress(ctx context.Context, address *url.URL) (*lnurl.Terms, error) {
	return n.lnurl.Terms(ctx, address)
}

// PayAddress gets an invoice and pays it, as Pay does. The server gives a new invoice whenever it is asked, so the
// first is stored with the key before anything is paid. Every repeat then pays that one hash, which is never paid twice.
func (n *Node) PayAddress(ctx context.Context, r *PayAddress) (*op.Payment, error) {
	arrived, key := n.arrival(ctx), cmp.Or(r.Key, NewKey())
	if err := cmp.Or(checkKey(key), checkAmount("amount_msat", r.Amount, 1), checkAmount("fee_limit_msat", r.FeeLimit, 0)); err != nil {
		return nil, err
	}
	fetching, paying := splitAttempt(ctx)
	text, err := n.bindAddress(fetching, arrived, key, r)
	if err != nil {
		return nil, markBeforeInvoice(err)
	}
	pay, obstacle := n.payFor(ctx, &PayInvoice{Key: key, Invoice: text, Amount: r.Amount, FeeLimit: r.FeeLimit, NoFee: r.NoFee, Channel: r.Channel})
	if pay == nil {
		return nil, obstacle
	}
	if err := n.checkPay(pay); err != nil {
		return nil, err
	}
	return callKeyed[op.Payment](paying, n, arrived, n.shardOf(pay.Hash[:]), pay, obstacle)
}

// bindAddress returns the key's invoice, and fetches one if it has none. A failure to fetch is counted as a
// refusal of the key, so that an earlier call which still waits for the server cannot pay after it.
func (n *Node) bindAddress(ctx context.Context, arrived time.Time, key string, r *PayAddress) (string, error) {
	bound, err := call[op.Bound](ctx, n, n.shardOf([]byte(key)), &op.FindKey{Key: key})
	if err != nil {
		return "", unheard(err)
	}
	b := &op.BindKey{Key: key, Salt: bound.Salt, Digest: sha256.Sum256(fmt.Appendf(nil, "lnurl-pay %d %s", r.Amount, r.Address))}
	kept := sha256.Sum256(b.Digest[:])
	var obstacle error
	if len(b.Salt) == 0 {
		b.Salt, obstacle = n.fetchInvoice(ctx, r)
	}
	if format.Active() >= 8 { // 0.4.0 would never give such a key its invoice.
		b.Former = kept
	}
	if obstacle != nil && b.Former == kept && r.Key != "" {
		if _, err := n.storeBinding(ctx, &op.BindKey{Key: key, Digest: kept, Former: b.Digest}); err != nil {
			return "", err
		}
	}
	bound, err = callKeyed[op.Bound](ctx, n, arrived, n.shardOf([]byte(key)), b, obstacle)
	if err != nil {
		return "", err
	}
	return string(bound.Salt), nil
}

// fetchInvoice refuses an invoice that could never be paid, so that the key stays free for a better one.
func (n *Node) fetchInvoice(ctx context.Context, r *PayAddress) ([]byte, error) {
	text, err := n.lnurl.Invoice(ctx, r.Address, r.Amount)
	if err != nil {
		return nil, err
	}
	pay, err := n.payFor(ctx, &PayInvoice{Invoice: text})
	if err == nil {
		err = n.checkPay(pay)
	}
	if hasCode(err, op.Invalid) {
		err = op.Errorf(op.Rejected, "what the address's server gives cannot be paid: %v", err)
	}
	if err != nil {
		return nil, err
	}
	return []byte(text), nil
}

// beforeInvoice marks the count in an attempt token as the key's. Once the key has an invoice, refusals are counted
// under the payment hash instead. Both counts follow the clock, so without the mark one could pass for the other.
const beforeInvoice = 1 << 62

// splitAttempt gives each of the two steps the count that the call's attempt token names for it.
func splitAttempt(ctx context.Context) (fetching, paying context.Context) {
	if count, _ := refusal.Attempt(ctx); count&beforeInvoice != 0 {
		return refusal.WithAttempt(ctx, count&^beforeInvoice), refusal.WithAttempt(ctx, 0)
	}
	return ctx, ctx
}

func markBeforeInvoice(err error) error {
	failure, ok := errors.AsType[*op.Error](err)
	if !ok || failure.Refusals == 0 {
		return err
	}
	marked := *failure
	marked.Refusals |= beforeInvoice
	return &marked
}
