package lnurl

import (
	"context"
	"encoding/json"
	"net/url"
	"strings"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
)

// WithdrawTerms asks the server behind a code from ParseWithdraw how much it would pay.
func (c *Client) WithdrawTerms(ctx context.Context, code *url.URL) (*Terms, error) {
	return c.fetchTerms(ctx, withdrawing, code, parseWithdrawTerms)
}

func parseWithdrawTerms(body []byte) (*Terms, error) {
	var answer struct {
		Tag, Callback, K1, DefaultDescription string
		MinWithdrawable, MaxWithdrawable      float64
	}
	if json.Unmarshal(body, &answer) != nil || answer.Tag == "" {
		return nil, errServer("does not answer as LNURL requires")
	}
	terms, err := withdrawing.terms(answer.Tag, answer.Callback, answer.MinWithdrawable, answer.MaxWithdrawable)
	if err != nil {
		return nil, err
	}
	terms.k1, terms.Description = answer.K1, cut(destination.SafeText(answer.DefaultDescription), invoice.MaxDescription)
	if invoice.CheckDescription(terms.Description) != nil { // It is meant for an invoice, which takes fewer characters than a screen.
		terms.Description = ""
	}
	return terms, nil
}

// Withdraw gives the server an invoice for that amount. Its yes is only a promise to pay.
func (c *Client) Withdraw(ctx context.Context, code *url.URL, text string, amount ln.Msat) error {
	return c.callBack(ctx, withdrawing, code, c.WithdrawTerms, func(terms *Terms) error { return c.withdrawOn(ctx, terms, text, amount) })
}

func (c *Client) withdrawOn(ctx context.Context, terms *Terms, text string, amount ln.Msat) error {
	if amount < terms.Min || amount > terms.Max {
		return op.BadField("payment_hash", "its invoice must be for %d to %d msat for this code", terms.Min, terms.Max)
	}
	body, err := c.get(ctx, terms.callbackWith(url.Values{"k1": {terms.k1}, "pr": {text}}))
	if err != nil {
		return err
	}
	var answer struct{ Status string }
	if json.Unmarshal(body, &answer) != nil || !strings.EqualFold(answer.Status, "OK") {
		return errServer("does not say whether it will pay")
	}
	return nil
}
