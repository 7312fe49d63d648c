package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/network/destination"
	"harborlane.example/spliced/internal/network/lnurl"
)

// lnurlClient is an *lnurl.Client.
type lnurlClient interface {
	Terms(ctx context.Context, address *url.URL) (*lnurl.Terms, error)
	Invoice(ctx context.Context, address *url.URL, amount ln.Msat, comment string) (*lnurl.Bill, error)
	WithdrawTerms(ctx context.Context, code *url.URL) (*lnurl.Terms, error)
	Withdraw(ctx context.Context, code *url.URL, invoice string, amount ln.Msat) error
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
	// Comment is for the payee.
	Comment string
}

// AddressPayment is the answer to PayAddress. Action may be nil.
type AddressPayment struct {
	*op.Payment
	Action *lnurl.Action
}

// ResolveAddress asks a Lightning address's server what it accepts.
func (n *Node) ResolveAddress(ctx context.Context, address *url.URL) (*lnurl.Terms, error) {
	return n.lnurl.Terms(ctx, address)
}

// PayAddress gets an invoice and pays it, as Pay does. The server gives a new invoice whenever it is asked, so the
// first is stored with the key before anything is paid. Every repeat then pays that one hash, which is never paid twice.
func (n *Node) PayAddress(ctx context.Context, r *PayAddress) (*AddressPayment, error) {
	arrived, key := n.arrival(ctx), cmp.Or(r.Key, NewKey())
	if err := cmp.Or(checkKey(key), checkAmount("amount_msat", r.Amount, 1), checkAmount("fee_limit_msat", r.FeeLimit, 0)); err != nil {
		return nil, err
	}
	fetching, paying := splitAttempt(ctx)
	digest := sha256.Sum256(fmt.Appendf(nil, "lnurl-pay %d %s", r.Amount, r.Address))
	if r.Comment != "" {
		digest = sha256.Sum256(append(digest[:], r.Comment...))
	}
	salt, err := n.fetchOnce(fetching, arrived, key, r.Key != "", digest, func() ([]byte, error) { return n.fetchInvoice(fetching, r) })
	if err != nil {
		return nil, markBeforeInvoice(err)
	}
	bill := billIn(salt)
	pay, obstacle := n.payFor(ctx, &PayInvoice{Key: key, Invoice: bill.Invoice, Amount: r.Amount, FeeLimit: r.FeeLimit, NoFee: r.NoFee, Channel: r.Channel})
	if pay == nil {
		return nil, obstacle
	}
	if err := n.checkPay(pay); err != nil {
		return nil, err
	}
	if pay.Note != nil {
		pay.Note.Address, pay.Note.Description = lnurl.Name(r.Address), cmp.Or(r.Comment, bill.Description, pay.Note.Description)
	}
	payment, err := callKeyed[op.Payment](paying, n, arrived, n.shardOf(pay.Hash[:]), pay, obstacle)
	if err != nil {
		return nil, err
	}
	return &AddressPayment{payment, bill.Action}, nil
}

// saltOf is a bill as its key's binding stores it: the invoice, and on a second line the rest as JSON.
func saltOf(bill *lnurl.Bill) ([]byte, error) {
	rest, err := json.Marshal(bill)
	return fmt.Appendf(nil, "%s\n%s", destination.Classify(bill.Invoice).Text, rest), err
}

func billIn(salt string) (bill lnurl.Bill) {
	text, rest, _ := strings.Cut(strings.TrimSpace(salt), "\n")
	_ = json.Unmarshal([]byte(rest), &bill) // A binding of format 8 has only the invoice.
	bill.Invoice = text
	return bill
}

// fetchOnce returns the key's invoice, and fetches one if it has none. A failure to fetch is counted as a
// refusal of the key, so that an earlier call which still waits for the server cannot pay after it. A key that
// the caller has chosen is kept for the request with this digest even then.
func (n *Node) fetchOnce(ctx context.Context, arrived time.Time, key string, chosen bool, digest [32]byte, fetch func() ([]byte, error)) (string, error) {
	bound, err := call[op.Bound](ctx, n, n.shardOf([]byte(key)), &op.FindKey{Key: key})
	if err != nil {
		return "", unheard(err)
	}
	b := &op.BindKey{Key: key, Salt: bound.Salt, Digest: digest}
	if b.NoHistory, err = n.lacksHistory(ctx, key); err != nil {
		return "", err
	}
	kept := sha256.Sum256(b.Digest[:])
	var obstacle error
	if len(b.Salt) == 0 {
		if err := n.claim(ctx, key, SpendingKeys, func(string) [32]byte { return digest }); err != nil {
			return "", err
		}
		b.Salt, obstacle = fetch()
	}
	b.Former = kept
	if obstacle != nil && chosen {
		if _, err := n.bindHistory(ctx, &op.BindKey{Key: key, Digest: kept, Former: b.Digest, NoHistory: b.NoHistory}); err != nil {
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
	bill, err := n.lnurl.Invoice(ctx, r.Address, r.Amount, r.Comment)
	if err != nil {
		return nil, err
	}
	pay, err := n.payFor(ctx, &PayInvoice{Invoice: bill.Invoice})
	if err == nil {
		err = n.checkPay(pay)
	}
	if hasCode(err, op.Invalid) {
		err = op.Errorf(op.Rejected, "what the address's server gives cannot be paid: %v", err)
	}
	if err != nil {
		return nil, err
	}
	return saltOf(bill)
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
