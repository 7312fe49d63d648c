package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/app/auditlog"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// CreateToken stores a named API token. Package api checks its name and methods.
func (n *Node) CreateToken(ctx context.Context, r *op.CreateToken) (*op.Token, error) {
	if err := checkAmount("daily_limit_msat", r.Token.DailyLimit, 0); err != nil {
		return nil, err
	}
	return call[op.Token](ctx, n, group.Control, r)
}

// Token returns a named token, whether or not it is in force.
func (n *Node) Token(ctx context.Context, name string) (*op.Token, error) {
	return call[op.Token](ctx, n, group.Control, &op.GetToken{Name: name})
}

// RotateToken takes what Token has returned, with its new terms.
func (n *Node) RotateToken(ctx context.Context, r *op.RotateToken) (*op.Token, error) {
	if err := checkAmount("daily_limit_msat", r.Token.DailyLimit, 0); err != nil {
		return nil, err
	}
	rotation := *r
	rotation.Nonce = rand.Uint64()
	return call[op.Token](ctx, n, group.Control, &rotation)
}

// CheckToken returns a named token, if that is in force.
func (n *Node) CheckToken(ctx context.Context, r *op.CheckToken) (*op.Token, error) {
	t, err := call[op.Token](ctx, n, group.Control, r)
	return t, unheard(err)
}

// Tokens lists the named tokens in order of name.
func (n *Node) Tokens(ctx context.Context, p Page) (*Listing[op.Token], error) {
	return listControl[op.Token](ctx, n, &op.ListTokens{After: p.After, Limit: p.Size}, p.Size)
}

// BeginCall records a named token's call and charges its limit. The call may go on only if this succeeds.
func (n *Node) BeginCall(ctx context.Context, r *op.BeginCall) (*op.CallBegun, error) {
	for {
		begun, err := call[op.CallBegun](ctx, n, group.Control, r)
		// Each try clears another batch of lapsed charges.
		if failure, ok := errors.AsType[*op.Error](err); !ok || failure.Code != op.Busy || failure.IsQueueFull() || ctx.Err() != nil {
			return begun, unheard(err)
		}
	}
}

// Outflows lists what the limited tokens have begun, and may not have ended.
func (n *Node) Outflows(ctx context.Context, p Page) (*Listing[op.Outflow], error) {
	return listControl[op.Outflow](ctx, n, &op.ListOutflows{After: p.After, Limit: p.Size}, p.Size)
}

// EndOutflows lets the charges of some lapse.
func (n *Node) EndOutflows(ctx context.Context, r *op.EndOutflows) (*op.Done, error) {
	return call[op.Done](ctx, n, group.Control, r)
}

// AuditDate dates a record by the chain while the clock is days behind that, or the next pruning would take it.
func (n *Node) AuditDate() time.Time {
	now, tip := time.Now(), n.cfg.Chain.Lookout().TipDate()
	if tip.Sub(now) > 48*time.Hour {
		return tip
	}
	return now
}

// AuditSpool takes the records for which no call has to wait.
func (n *Node) AuditSpool() *auditlog.Spool { return n.audit }

// Machine returns this machine's number.
func (n *Node) Machine() int { return n.cfg.Host.Self() }

func (n *Node) recordCalls(ctx context.Context, records []op.AuditRecord) error {
	_, err := call[op.Done](ctx, n, group.Control, &op.RecordCalls{Records: records})
	return err
}

// AuditLog lists the recorded calls of one token, or of all if that is empty, newest first.
func (n *Node) AuditLog(ctx context.Context, token string, p Page) (*Listing[op.AuditRecord], error) {
	if err := n.audit.Flush(ctx); err != nil {
		return nil, err
	}
	r := &op.ListAuditLog{After: p.After, Limit: p.Size, Token: token, From: p.Filter.From, Until: p.Filter.Until}
	return listControl[op.AuditRecord](ctx, n, r, p.Size)
}

// PruneAuditLog deletes the records from before a time, and returns their number.
func (n *Node) PruneAuditLog(ctx context.Context, before *time.Time) (*int64, error) {
	if err := n.checkPruning(*before); err != nil {
		return nil, err
	}
	var count int64
	for after := []byte(nil); ; {
		done, err := call[op.Pruning](ctx, n, group.Control, &op.PruneAuditLog{Before: *before, After: after})
		if err != nil {
			return nil, err
		}
		count, after = count+done.Count, done.Next
		if len(after) == 0 {
			return &count, nil
		}
	}
}
