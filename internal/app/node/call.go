package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/refusal"
)

// caller is the part of a Host that carries requests.
type caller interface {
	Call(ctx context.Context, id replica.GroupID, request any) (any, error)
}

// maxFanOut bounds the goroutines of one request to every shard.
const maxFanOut = 64

// send returns a group's answer, which may be a refusal. A request for a slot that has moved is repeated at the new
// owner, just as the Host repeats one for a new leader.
func (n *Node) send(ctx context.Context, to group.Index, request op.Request) (any, error) {
	for hops := redirects(0); ; {
		answer, err := n.sendOnce(ctx, to, request)
		wrong, ok := answer.(*slot.WrongGroup)
		if !ok {
			return answer, err
		}
		if _, named := op.SlotOf(request, n.slots()); !named {
			return nil, slotsMoved{wrong}
		}
		if err := hops.pause(ctx); err != nil {
			return nil, err
		}
		to = wrong.Map.Owner(wrong.Slot)
	}
}

func (n *Node) sendOnce(ctx context.Context, to group.Index, request op.Request) (any, error) {
	answer, err := n.host.Call(ctx, n.groupID(to), request)
	if hasCode(err, op.Unavailable) {
		// The Host stopped with the request in hand, so unlike after a refusal the outcome is unknown.
		return nil, fmt.Errorf("%s: %w", err.Error(), context.Canceled)
	}
	if refused, ok := answer.(*op.Error); ok && refused.IsQueueFull() && movesMoney(request) {
		return refusal.Unheard(refused), nil
	}
	return answer, err
}

// movesMoney reports whether a request without a key can. One that a new leader has no room for may have been carried
// out by the last.
func movesMoney(request op.Request) bool {
	_, keyed := request.(*op.Keyed)
	return !keyed && request.Effect() >= op.Ends
}

// promptly runs do, and fails as unavailable if that takes longer than limit. It is for the reads of a stream, which has no deadline.
func promptly[A any](ctx context.Context, limit time.Duration, do func(context.Context) (A, error)) (A, error) {
	bounded, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, err := do(bounded)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		err = op.Errorf(op.Unavailable, "a part of the node has not answered this machine for %v; try again, at another machine if there is one", limit)
	}
	return answer, err
}

// ask asks one group. A refusal comes back as an error.
func (n *Node) ask(ctx context.Context, to group.Index, request op.Request) (any, error) {
	answer, err := n.send(ctx, to, request)
	if refused, ok := answer.(*op.Error); ok {
		return nil, refused
	}
	return answer, err
}

// call asks one group, which answers with an A or an error.
func call[A any](ctx context.Context, n *Node, to group.Index, request op.Request) (*A, error) {
	answer, err := n.send(ctx, to, request)
	if err != nil {
		return nil, err
	}
	return typed[A](to, request, answer)
}

func typed[A any](from group.Index, request, answer any) (*A, error) {
	switch answer := answer.(type) {
	case error:
		return nil, answer
	case *A:
		return answer, nil
	}
	return nil, op.Errorf(op.Unsupported, "group %d answered %T with %T", from, request, answer)
}

func fanOut[A any](ctx context.Context, groups []group.Index, ask func(context.Context, group.Index) (A, error)) ([]A, error) {
	answers := make([]A, len(groups))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxFanOut)
	for i := range answers {
		calls.Go(func() (err error) {
			answers[i], err = ask(ctx, groups[i])
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return answers, nil
}

// callChannel asks the shard that an alias names.
func callChannel[A any](ctx context.Context, n *Node, alias ln.ShortID, request op.Request) (*A, error) {
	to, err := n.shardOfAlias(alias)
	if err != nil {
		return nil, err
	}
	return call[A](ctx, n, to, request)
}

func (n *Node) shardOf(key []byte) group.Index { return n.slots().OwnerOfKey(key) }

// shardFor is for a request that names a slot.
func (n *Node) shardFor(request op.Request) group.Index {
	d := n.slots()
	s, _ := op.SlotOf(request, d)
	return d.Owner(s)
}

func (n *Node) shardOfAlias(alias ln.ShortID) (group.Index, error) {
	if alias == 0 {
		return 0, op.BadField("channel", "is required")
	}
	shard, ok := n.slots().OwnerOfID(alias)
	if !ok || !alias.IsAlias() {
		return 0, noChannel(alias.String())
	}
	return shard, nil
}

func noChannel(name string) error {
	return &op.Error{Code: op.NotFound, Field: "channel", Message: "this node has no channel " + name}
}

func hasCode(err error, code op.Code) bool {
	failure, ok := errors.AsType[*op.Error](err)
	return ok && failure.Code == code
}
