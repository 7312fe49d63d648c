package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/op"
)

// Two processes with one number could vote twice, so numbers come from a group's log and not from the roster.
var (
	registryGroup = GroupID{Index: group.Control}
	registryKey   = []byte("\xffmachines")
)

// claimPatience allows for an election.
const claimPatience = 5 * time.Second

type (
	// claim asks for a number that is at least From, the first that the caller has not seen in use.
	claim struct {
		Mesh, Peer string
		From       int
	}
	// grant has that number, and all that were ever given.
	grant struct {
		Machine int
		Given   roster
	}
)

func init() { codec.Register(90, &claim{}, &grant{}) }

func (h *Host) claimNumber(ctx context.Context, c *claim) (machine int, given roster, err error) {
	brief, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	answer, err := h.Call(brief, registryGroup, c)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return 0, nil, op.Errorf(op.Busy, "a machine can be added only through one that reaches the control group's leader")
	} else if err != nil {
		return 0, nil, err
	}
	if refusal, ok := answer.(*op.Error); ok {
		return 0, nil, refusal
	}
	g := answer.(*grant)
	return g.Machine, g.Given, nil
}

// registry answers claims, and passes all else to the App whose group it shares.
type registry struct {
	group.App
	env group.Env
}

func withRegistry(start group.Start) group.Start {
	return func(env group.Env) group.App { return registry{start(env), env} }
}

func (r registry) Step(events []any) time.Time {
	return r.App.Step(slices.DeleteFunc(events, func(event any) bool {
		call, ok := event.(*group.Call)
		if !ok {
			return false
		}
		c, ok := call.Request.(*claim)
		if ok {
			call.Reply(r.answer(c))
		}
		return ok
	}))
}

// answer gives a repeated claim the number that it had before.
func (r registry) answer(c *claim) any {
	given := roster{}
	if stored := r.env.Get(registryKey); stored != nil {
		given = *codec.Stored[roster](stored)
	}
	next := c.From
	for machine := c.From; machine < MaxMachines; machine++ {
		if l, taken := given[machine]; l.Mesh == c.Mesh {
			return &grant{machine, given}
		} else if taken {
			next = machine + 1
		}
	}
	if next >= MaxMachines {
		return op.Errorf(op.Unsupported, "the node has used all its %d machine numbers", MaxMachines)
	}
	given[next] = listing{Mesh: c.Mesh, Peer: c.Peer}
	r.env.Put(registryKey, codec.Marshal(given))
	return &grant{next, given}
}
