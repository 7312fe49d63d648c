package lnurl

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"strings"

	"harborlane.example/spliced/internal/invoice"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Terms is a server's answer to the first request.
type Terms struct {
	Min, Max ln.Msat
	// Description is cut to the length of an invoice's.
	Description string

	callback     *url.URL
	metadataHash [32]byte
}

// Terms asks what the server behind a parsed address accepts.
func (c *Client) Terms(ctx context.Context, address *url.URL) (*Terms, error) {
	body, err := c.get(ctx, address)
	if err != nil {
		return nil, err
	}
	return parseTerms(body)
}

// Invoice gets a new invoice for exactly the amount. The caller checks its network and its expiry.
func (c *Client) Invoice(ctx context.Context, address *url.URL, amount ln.Msat) (string, error) {
	terms, err := c.Terms(ctx, address)
	if err != nil {
		return "", err
	}
	if amount < terms.Min || amount > terms.Max {
		return "", op.BadField("amount_msat", "must be from %d to %d msat for this address", terms.Min, terms.Max)
	}
	callback := *terms.callback
	callback.RawQuery = strings.TrimPrefix(fmt.Sprintf("%s&amount=%d", callback.RawQuery, amount), "&")
	body, err := c.get(ctx, &callback)
	if err != nil {
		return "", err
	}
	return terms.parseInvoice(body, amount)
}

func errServer(format string, args ...any) error {
	return op.Errorf(op.Rejected, "the address's server "+format, args...)
}

// refusalIn returns nil unless the body is LUD-06's form of an error.
func refusalIn(body []byte) error {
	var answer struct{ Status, Reason string }
	if json.Unmarshal(body, &answer) == nil && strings.EqualFold(answer.Status, "ERROR") {
		return errServer("refuses: %.200q", answer.Reason)
	}
	return nil
}

func parseTerms(body []byte) (*Terms, error) {
	var answer struct {
		Tag, Callback, Metadata string
		// Servers write large limits with an exponent. A float64 is exact up to 90,000 bitcoin.
		MinSendable, MaxSendable float64
	}
	if json.Unmarshal(body, &answer) != nil || answer.Tag == "" {
		return nil, errServer("does not answer as LNURL requires")
	}
	if answer.Tag != "payRequest" {
		return nil, errNotForPaying()
	}
	callback, err := parseURL(answer.Callback)
	if err != nil {
		return nil, errServer("gives no usable callback URL")
	}
	least, most := max(math.Ceil(answer.MinSendable), 1), min(answer.MaxSendable, float64(ln.MaxMoney.Msat()))
	if least > most {
		return nil, errServer("accepts no amount")
	}
	var entries [][2]any
	if json.Unmarshal([]byte(answer.Metadata), &entries) != nil {
		return nil, errServer("gives metadata that is not a list of pairs")
	}
	terms := &Terms{Min: ln.Msat(least), Max: ln.Msat(most), callback: callback, metadataHash: sha256.Sum256([]byte(answer.Metadata))}
	for _, entry := range entries {
		if text, ok := entry[1].(string); ok && entry[0] == "text/plain" {
			terms.Description = strings.ToValidUTF8(text[:min(len(text), invoice.MaxDescription)], "")
		}
	}
	return terms, nil
}

// parseInvoice also takes an invoice with a plain description, since not every server's node can commit to the metadata.
func (t *Terms) parseInvoice(body []byte, amount ln.Msat) (string, error) {
	var answer struct{ PR string }
	if json.Unmarshal(body, &answer) != nil || len(answer.PR) > invoice.MaxLength {
		return "", errServer("does not answer with an invoice")
	}
	switch inv, err := invoice.Decode(answer.PR); {
	case err != nil:
		return "", errServer("gives an invoice that cannot be paid: %v", err)
	case inv.Amount != amount:
		return "", errServer("gives an invoice for %d msat instead of %d", inv.Amount, amount)
	case inv.DescriptionHash != nil && *inv.DescriptionHash != t.metadataHash:
		return "", errServer("gives an invoice whose description hash is not that of its metadata")
	}
	return answer.PR, nil
}
