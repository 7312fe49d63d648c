package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/keeper/shipping"
)

// NewKey returns an idempotency key that nobody has used.
func NewKey() string { return rand.Text() }

// bind makes request, whose Key field is *key, safe to repeat. A caller's key is tied to the
// request, so that reusing it for another is refused. A missing key is made up, since the Host
// repeats a request when a leader changes; nobody else knows that one, so it needs no record.
func (n *Node) bind(ctx context.Context, key *string, request op.Request) error {
	if *key == "" {
		*key = NewKey()
		return nil
	}
	if err := checkKey(*key); err != nil {
		return err
	}
	if err := n.claimRequest(ctx, key, SpendingKeys, request); err != nil {
		return err
	}
	b := binding(*key, request)
	var err error
	if _, withdraws := request.(*op.Withdraw); withdraws { // The chain shows a lost state's only once a miner or our server has it.
		b.NoHistory, err = n.lacksHistory(ctx, *key)
	}
	if err == nil {
		_, err = n.storeBinding(ctx, b)
	}
	return err
}

// twinOf is longer than any key, and begins unlike an invoice's.
func twinOf(key string) string { return fmt.Sprintf("%s%x", op.TwinMark, sha512.Sum512([]byte(key))) }

// bindOpen is bind for an opening. A shared key has one name for the admin and a twin for the other tokens, but the same
// request under either is one call. r.Key becomes the name under which it was first made.
func (n *Node) bindOpen(ctx context.Context, r *op.Open, scoped bool) error {
	if r.Key == "" || checkKey(r.Key) != nil {
		return n.bind(ctx, &r.Key, r)
	}
	if err := n.claimRequest(ctx, &r.Key, OpeningKeys, r); err != nil {
		return err
	}
	b := binding(r.Key, r)
	b.Twin = twinOf(r.Key)
	if scoped {
		b.Key, b.Twin = b.Twin, b.Key
	}
	bound, err := n.storeBindingOn(ctx, n.shardOf([]byte(r.Key)), b)
	if err != nil {
		return err
	}
	if r.Key = b.Key; bound.AsTwin {
		r.Key = b.Twin
	}
	return nil
}

func binding(key string, request any) *op.BindKey {
	return &op.BindKey{Key: key, Digest: migrate.RequestDigest(request)}
}

func (n *Node) storeBinding(ctx context.Context, b *op.BindKey) (*op.Bound, error) {
	return n.storeBindingOn(ctx, n.shardOf([]byte(b.Key)), b)
}

// bindHistory is storeBinding for a payment or an invoice. A wallet whose vault is full makes neither, and so keeps no new key for one.
func (n *Node) bindHistory(ctx context.Context, b *op.BindKey) (*op.Bound, error) {
	if n.VaultStatus().Full {
		return callKeyed[op.Bound](ctx, n, n.arrival(ctx), n.shardOf([]byte(b.Key)), b, nil)
	}
	return n.storeBinding(ctx, b)
}

func (n *Node) storeBindingOn(ctx context.Context, shard group.Index, b *op.BindKey) (*op.Bound, error) {
	bound, err := call[op.Bound](ctx, n, shard, b)
	return bound, unheard(err)
}

// unheard is for the failure of a step before a keyed call, which cannot say that the key has done nothing.
func unheard(err error) error {
	if failure, ok := errors.AsType[*op.Error](err); ok && failure.Code.Retryable() {
		return refusal.Unheard(failure)
	}
	return err
}

type barredKey struct{}

// AsIfFull returns the context for a call that begins no keyed request, even if the vault has room by then. It may repeat one.
func AsIfFull(ctx context.Context) context.Context {
	return context.WithValue(ctx, barredKey{}, shipping.ErrFull)
}

// callKeyed is call for a request with a key, whose call arrived at the given time. obstacle is what went wrong in
// preparing it, if anything. The group has the last word even then: the key may be done, or another call under way.
func callKeyed[A any](ctx context.Context, n *Node, arrived time.Time, to group.Index, request any, obstacle error) (*A, error) {
	return callKeyedUntil[A](ctx, n, arrived, time.Time{}, to, request, obstacle)
}

// callKeyedUntil is for a request that must begin by a time on its group's clock.
func callKeyedUntil[A any](ctx context.Context, n *Node, arrived, until time.Time, to group.Index, request any, obstacle error) (*A, error) {
	why, ok := errors.AsType[*op.Error](obstacle)
	if obstacle != nil && !ok {
		return nil, obstacle
	}
	barred, _ := ctx.Value(barredKey{}).(*op.Error)
	why = cmp.Or(EndedHistory(ctx), barred, why)
	c := n.refusals.Begin(request, arrived, why)
	c.Expire(until)
	if refusals, named := refusal.Attempt(ctx); named {
		c.Name(refusals)
	}
	for {
		answer, err := n.send(ctx, to, c.Next(time.Now()))
		if err != nil {
			return nil, err
		}
		if answer = c.Take(answer, time.Now()); answer != nil {
			return typed[A](to, request, answer)
		}
	}
}

const (
	// A process that has not run for stall, though it looks every beat, has been frozen.
	beat  = 50 * time.Millisecond
	stall = 250 * time.Millisecond
	// backlog is how long it may take to read the requests that came meanwhile.
	backlog = time.Second
)

// arrivals dates the calls of a machine in a cluster. One that it reads just after a freeze may be as old as the
// freeze, in which another machine may have refused its key.
type arrivals struct {
	mu sync.Mutex
	// ran is zero on a lone machine.
	ran time.Time
	// running adds up the time between freezes, and freezes are those whose requests may be unread, oldest first.
	running time.Duration
	freezes []freeze
}

type freeze struct {
	began  time.Time
	readBy time.Duration
}

func (a *arrivals) watch(ctx context.Context) {
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	a.mu.Lock()
	a.ran = time.Now()
	a.mu.Unlock()
	for {
		select {
		case <-ticker.C:
			a.earliest(time.Now())
		case <-ctx.Done():
			return
		}
	}
}

// earliest returns when a call that is read now may have arrived.
func (a *arrivals) earliest(now time.Time) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ran.IsZero() {
		return now
	}
	switch gap, last := refusal.Between(a.ran, now), len(a.freezes)-1; {
	case gap <= stall:
		a.running += max(gap, 0)
	case last < 0 || a.freezes[last].readBy < a.running+backlog:
		a.freezes = append(a.freezes, freeze{a.ran, a.running + backlog})
	}
	a.ran, a.freezes = now, slices.DeleteFunc(a.freezes, func(f freeze) bool { return f.readBy <= a.running })
	if len(a.freezes) > 0 {
		return a.freezes[0].began
	}
	return now
}

// Dated notes when a call that has just been read may have arrived. It must come before anything that can wait, such
// as the check of a token, since a freeze is remembered only for as long as it takes to read what came during it.
func (n *Node) Dated(ctx context.Context) context.Context {
	return refusal.ArrivedBy(ctx, n.arrival(ctx))
}

func (n *Node) arrival(ctx context.Context) time.Time {
	return refusal.Arrival(ctx, n.arrivals.earliest(time.Now()))
}
