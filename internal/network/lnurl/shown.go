package lnurl

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/contract/op"
)

// LNURL has one request for the terms, and then their callback. A link may answer only once, and a price in another
// currency changes with each request. So the terms that a caller has been shown are kept for its next call.

const (
	shownFor = 10 * time.Minute
	maxShown = 256
	// maxShownBytes bounds what a server can have kept of one answer.
	maxShownBytes = 8 << 10
)

// link names a request for terms. Each token has its own, so that none uses up what another has been shown.
type link struct {
	token, tag, url string
}

func linkTo(ctx context.Context, p protocol, u *url.URL) link {
	token, _ := ctx.Value(callerKey{}).(string)
	return link{token, p.tag, u.String()}
}

type shownTerms struct {
	*Terms
	at time.Time
}

// shown has the latest terms of the links whose callbacks have yet to be answered.
type shown struct {
	mu    sync.Mutex
	terms map[link]shownTerms
}

func (s *shown) keep(l link, t *Terms) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.terms, l)
	if len(t.k1)+len(t.callback.String()) > maxShownBytes {
		return
	}
	if len(s.terms) >= maxShown {
		delete(s.terms, slices.MinFunc(slices.Collect(maps.Keys(s.terms)), func(a, b link) int { return s.terms[a].at.Compare(s.terms[b].at) }))
	}
	s.terms[l] = shownTerms{t, time.Now().Round(0)} // The monotonic clock stops while a phone sleeps.
}

// find returns nil if none are kept.
func (s *shown) find(l link) *Terms {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.terms[l]; time.Since(t.at).Abs() < shownFor {
		return t.Terms
	}
	return nil
}

func (s *shown) forget(l link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.terms, l)
}

func (c *Client) fetchTerms(ctx context.Context, p protocol, u *url.URL, parse func([]byte) (*Terms, error)) (*Terms, error) {
	body, err := c.get(ctx, u)
	if err != nil {
		return nil, err
	}
	terms, err := parse(body)
	if err == nil {
		c.shown.keep(linkTo(ctx, p, u), terms)
	}
	return terms, err
}

type sampleKey struct{}

// ForSample marks a request for an invoice that will not be paid. It leaves the link's terms for the payment that follows.
func ForSample(ctx context.Context) context.Context { return context.WithValue(ctx, sampleKey{}, true) }

// callBack runs call with the terms that were shown. If there are none, or they have been refused and so may be out of date, it fetches them.
func (c *Client) callBack(ctx context.Context, p protocol, u *url.URL, fetch func(context.Context, *url.URL) (*Terms, error), call func(*Terms) error) error {
	l := linkTo(ctx, p, u)
	try := func(terms *Terms) error {
		err := call(terms)
		if (err == nil || hasCode(err, op.Rejected)) && ctx.Value(sampleKey{}) == nil { // Otherwise the server has not answered, and a repeat needs the same callback.
			c.shown.forget(l)
		}
		return err
	}
	var refused error
	if terms := c.shown.find(l); terms != nil {
		refused = try(terms)
		// To ask for another invoice does no harm, while a withdrawal that was not clearly refused may be under way.
		if again := refused != nil && p.tag == paying.tag || hasCode(refused, op.Invalid) || errors.As(refused, new(serversRefusal)); !again {
			return refused
		}
	}
	terms, err := fetch(ctx, u)
	if err != nil {
		return cmp.Or(refused, err)
	}
	return try(terms)
}

func hasCode(err error, code op.Code) bool {
	failure, ok := errors.AsType[*op.Error](err)
	return ok && failure.Code == code
}
