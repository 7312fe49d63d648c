package lnurl

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"strings"
	"unicode/utf8"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
)

// maxComment keeps the URL of a callback within what servers take.
const maxComment = 1000

// Terms is a server's answer to the first request.
type Terms struct {
	Min, Max ln.Msat
	// Description is safe to show, and cut to the length of an invoice's.
	Description string
	// MaxComment is how many characters of a comment a payee takes (LUD-12).
	MaxComment int

	k1           string
	callback     *url.URL
	metadataHash [32]byte
}

// Terms asks what the server behind a parsed address accepts.
func (c *Client) Terms(ctx context.Context, address *url.URL) (*Terms, error) {
	return c.fetchTerms(ctx, paying, address, parseTerms)
}

// Bill is a server's invoice, with what else it has said of the payment.
type Bill struct {
	Invoice     string  `json:"-"`
	Description string  `json:"description,omitempty"`
	Action      *Action `json:"action,omitempty"`
}

// Invoice gets a new invoice for exactly the amount. The caller checks its network and its expiry.
func (c *Client) Invoice(ctx context.Context, address *url.URL, amount ln.Msat, comment string) (bill *Bill, err error) {
	err = c.callBack(ctx, paying, address, c.Terms, func(terms *Terms) (err error) {
		bill, err = c.invoiceOn(ctx, terms, amount, comment)
		return err
	})
	return bill, err
}

func (c *Client) invoiceOn(ctx context.Context, terms *Terms, amount ln.Msat, comment string) (*Bill, error) {
	switch {
	case amount < terms.Min || amount > terms.Max:
		return nil, op.BadField("amount_msat", "must be from %d to %d msat for this address", terms.Min, terms.Max)
	case utf8.RuneCountInString(comment) > terms.MaxComment:
		return nil, op.BadField("comment", "may have at most %d characters for this address", terms.MaxComment)
	}
	query := url.Values{"amount": {fmt.Sprint(int64(amount))}}
	if comment != "" {
		query.Set("comment", comment)
	}
	body, err := c.get(ctx, terms.callbackWith(query))
	if err != nil {
		return nil, err
	}
	text, err := terms.parseInvoice(body, amount)
	if err != nil {
		return nil, err
	}
	action, err := parseAction(body, terms.callback)
	if err != nil {
		return nil, err
	}
	return &Bill{Invoice: text, Description: terms.Description, Action: action}, nil
}

func errServer(format string, args ...any) error {
	return op.Errorf(op.Rejected, "the address's server "+format, args...)
}

// serversRefusal is an answer by which a server says that it has done nothing.
type serversRefusal struct{ error }

func (r serversRefusal) Unwrap() error { return r.error }

// refusalIn reports whether the body is LUD-06's form of an error.
func refusalIn(body []byte) (reason string, refuses bool) {
	var answer struct{ Status, Reason string }
	refuses = json.Unmarshal(body, &answer) == nil && strings.EqualFold(answer.Status, "ERROR")
	return answer.Reason, refuses
}

func parseTerms(body []byte) (*Terms, error) {
	var answer struct {
		Tag, Callback, Metadata string
		// Servers write large limits with an exponent. A float64 is exact up to 90,000 bitcoin.
		MinSendable, MaxSendable float64
		// Some write it as a boolean, which must not stop a payment.
		CommentAllowed any
	}
	if json.Unmarshal(body, &answer) != nil || answer.Tag == "" {
		return nil, errServer("does not answer as LNURL requires")
	}
	terms, err := paying.terms(answer.Tag, answer.Callback, answer.MinSendable, answer.MaxSendable)
	if err != nil {
		return nil, err
	}
	var entries [][2]any
	if json.Unmarshal([]byte(answer.Metadata), &entries) != nil {
		return nil, errServer("gives metadata that is not a list of pairs")
	}
	terms.metadataHash = sha256.Sum256([]byte(answer.Metadata))
	if allowed, ok := answer.CommentAllowed.(float64); ok {
		terms.MaxComment = int(min(max(allowed, 0), maxComment))
	}
	for _, entry := range entries {
		if text, ok := entry[1].(string); ok && entry[0] == "text/plain" {
			terms.Description = cut(destination.SafeText(text), invoice.MaxDescription)
		}
	}
	return terms, nil
}

// terms checks what the first answers of all protocols have in common.
func (p protocol) terms(tag, callback string, least, most float64) (*Terms, error) {
	if tag != p.tag {
		return nil, p.errOtherKind()
	}
	u, err := p.parseURL(callback)
	if err != nil {
		return nil, errServer("gives no usable callback URL")
	}
	least, most = max(math.Ceil(least), 1), min(most, float64(ln.MaxMoney.Msat()))
	if least > most {
		return nil, errServer("accepts no amount")
	}
	return &Terms{Min: ln.Msat(least), Max: ln.Msat(most), callback: u}, nil
}

// callbackWith keeps the server's own query as it is.
func (t *Terms) callbackWith(query url.Values) *url.URL {
	callback := *t.callback
	callback.RawQuery = strings.TrimPrefix(callback.RawQuery+"&"+query.Encode(), "&")
	return &callback
}

// cut drops a character that the limit would split.
func cut(text string, limit int) string { return strings.ToValidUTF8(text[:min(len(text), limit)], "") }

// parseInvoice also takes an invoice with a plain description, since not every server's node can commit to the metadata.
func (t *Terms) parseInvoice(body []byte, amount ln.Msat) (string, error) {
	var answer struct{ PR string }
	if json.Unmarshal(body, &answer) != nil || len(answer.PR) > invoice.MaxLength {
		return "", errServer("does not answer with an invoice")
	}
	switch inv, err := invoice.Decode(destination.Classify(answer.PR).Text); {
	case err != nil:
		return "", errServer("gives an invoice that cannot be paid: %v", err)
	case inv.Amount != amount:
		return "", errServer("gives an invoice for %d msat instead of %d", inv.Amount, amount)
	case inv.DescriptionHash != nil && *inv.DescriptionHash != t.metadataHash:
		return "", errServer("gives an invoice whose description hash is not that of its metadata")
	}
	return answer.PR, nil
}
