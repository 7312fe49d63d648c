package node

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// Revocation is a revoked token, and what has become of its unfinished splices.
type Revocation struct {
	Token                  *op.Token
	Cancelled, Uncancelled []op.Splice
}

// RevokeToken ends a named token on every machine, and then cancels its splices. Each of its calls has stored an
// Outflow before it began, so the list of those is complete once the token is revoked.
func (n *Node) RevokeToken(ctx context.Context, r *op.RevokeToken) (*Revocation, error) {
	token, err := call[op.Token](ctx, n, group.Control, r)
	if err != nil {
		return nil, err
	}
	result := &Revocation{Token: token}
	for page := (Page{Size: outflowPage}); ; {
		list, err := n.Outflows(ctx, page)
		if err == nil {
			err = n.StopSplices(ctx, slices.DeleteFunc(list.Items, func(o op.Outflow) bool { return o.Token != r.Name || o.Channel == "" }), result)
		}
		if err != nil {
			return nil, PartlyRevoked(err)
		}
		if page.After = list.Next; len(page.After) == 0 {
			return result, nil
		}
	}
}

const outflowPage = 1000

// PartlyRevoked is the error of a revocation that has not dealt with all the splices.
func PartlyRevoked(cause error) error {
	return op.Errorf(op.NoAnswer, "the token is revoked, but its splices may not all be cancelled; repeat the call: %v", cause)
}

// StopSplices cancels those of a revoked token.
func (n *Node) StopSplices(ctx context.Context, outflows []op.Outflow, into *Revocation) error {
	var mu sync.Mutex
	var stops errgroup.Group
	stops.SetLimit(maxFanOut)
	for _, o := range outflows {
		stops.Go(func() error {
			splice, err := n.stopSplice(ctx, &o)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case splice == nil:
			case splice.Status == op.SpliceCancelled:
				into.Cancelled = append(into.Cancelled, *splice)
			default:
				into.Uncancelled = append(into.Uncancelled, *splice)
			}
			return err
		})
	}
	return stops.Wait()
}

// stopSplice returns nil if the splice has ended or never began.
func (n *Node) stopSplice(ctx context.Context, o *op.Outflow) (*op.Splice, error) {
	alias, _ := ln.ParseShortID(o.Channel) // The node wrote it.
	to, err := n.shardOfAlias(alias)
	if err != nil {
		return nil, nil //nolint:nilerr // No shard has such a channel, or a splice of it.
	}
	// A refusal of the key stops a call that is still on its way, and leaves a begun splice as it is.
	revoked := op.Errorf(op.Unauthenticated, "the %s token has been revoked", o.Token)
	splice, err := callKeyed[op.Splice](ctx, n, n.arrival(ctx), to, &op.RequestSplice{Key: o.Key, Channel: alias}, revoked)
	switch {
	case hasCode(err, op.Unauthenticated) || hasCode(err, op.NotFound) || hasCode(err, op.OutcomeUnknown): // A stale channel splices nothing more.
		return nil, nil
	case err != nil:
		return nil, err
	case slices.Contains([]op.SpliceStatus{op.SpliceLocked, op.SpliceCancelled, op.SpliceFailed}, splice.Status):
		return nil, nil
	}
	cancelled, err := n.CancelSplice(ctx, &op.CancelSplice{Channel: alias, Key: o.Key})
	switch why, refused := errors.AsType[*op.Error](err); {
	case !refused || why.Code.Retryable():
		return cancelled, err
	case why.Code == op.NotFound:
		return nil, nil
	default:
		uncancelled := *splice
		uncancelled.Reason = why.Message
		return &uncancelled, nil
	}
}
