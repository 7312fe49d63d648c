package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// Two processes with one number could vote twice, so numbers come from a group's log and not from the roster.
// Drains are decided there too, or several at once could leave too few machines.
var (
	registryGroup = GroupID{Index: group.Control}
	registryKey   = []byte(keyspace.Machines)
)

// claimPatience allows for an election.
const claimPatience = 5 * time.Second

type (
	// claim asks for a number that is at least From, the first that the caller has not seen in use.
	claim struct {
		Mesh string `cbor:"1,keyasint"`
		Peer string `cbor:"2,keyasint"`
		From int    `cbor:"3,keyasint"`
		Zone string `cbor:"4,keyasint,omitzero"`
	}
	// drain asks that a machine be drained. The caller has a roster, and knows of so many Machines.
	drain struct {
		Machine  int    `cbor:"1,keyasint"`
		Machines int    `cbor:"2,keyasint"`
		Known    roster `cbor:"3,keyasint"`
	}
	// grant has the machine's number, and all listings that were ever given.
	grant struct {
		Machine int    `cbor:"1,keyasint"`
		Given   roster `cbor:"2,keyasint"`
	}
)

func init() {
	codec.Register(codec.Messages{
		90: &claim{},
		91: &grant{},
		92: &drain{},
		99: &arrangement{},
	})
}

func (h *Host) claimNumber(ctx context.Context, c *claim) (machine int, given roster, err error) {
	brief, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	answer, err := h.Call(brief, registryGroup, c)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return 0, nil, op.Errorf(op.Busy, "a machine can be added only through one that reaches the control group's leader")
	}
	return granted(answer, err)
}

func granted(answer any, err error) (machine int, given roster, _ error) {
	if err != nil {
		return 0, nil, err
	}
	if refusal, ok := answer.(*op.Error); ok {
		return 0, nil, refusal
	}
	g := answer.(*grant)
	return g.Machine, g.Given, nil
}

func (h *Host) reachesRegistry() bool {
	leader, ok := h.Leader(registryGroup)
	return ok && h.answers(leader)
}

// claimDrain returns the registry's listings, or none if that does not answer and the machine is spare. It asks only
// once there is a leader, and refuses for want of one only if it never asked, since what was asked may take effect later.
func (h *Host) claimDrain(ctx context.Context, d *drain) (given roster, err error) {
	for asked := false; ; {
		brief, cancel := context.WithTimeout(ctx, claimPatience)
		if err = h.await(brief, h.reachesRegistry); err == nil {
			if !asked && h.lead(h.Members(), h.Status()) < 0 { // Those may be draining the machines on this side as spare.
				cancel()
				return nil, op.Errorf(op.Busy, "a machine cannot be drained while most of the machines are out of reach")
			}
			asked = true
			_, given, err = granted(h.Call(brief, registryGroup, d))
		}
		cancel()
		switch {
		case !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil:
			return given, err
		case h.spare(d.Machine):
			return nil, nil
		case !asked:
			return nil, op.Errorf(op.Busy, "this machine can be drained only through one that reaches the control group's leader")
		}
	}
}

func errNeededByZones() *op.Error {
	return op.BadField("machine", "is needed so that no zone holds a majority of a group; add one in its zone first")
}

// apply returns the listings with the caller's and the drain added, unless that would leave too few machines.
func (d *drain) apply(given roster) (roster, *op.Error) {
	all := given.merge(d.Known)
	if all[d.Machine].Drained {
		return all, nil
	}
	machines := all.count(d.Machines)
	placement := all.placement(machines)
	before := placement.Capacity(machines, all.drained)
	all = all.merge(roster{d.Machine: {Drained: true}})
	if left := all.active(machines); left < placement.Wanted() {
		return nil, op.BadField("machine", "would leave %d machines, and each group needs %d; add one first", left, placement.Wanted())
	}
	if placement.Capacity(machines, all.drained) < before {
		return nil, errNeededByZones()
	}
	return all, nil
}

// registry answers claims and drains, and passes all else to the App whose group it shares.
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
		switch request := call.Request.(type) {
		case *claim:
			call.Reply(r.answer(request))
		case *drain:
			call.Reply(r.answerDrain(request))
		case *arrangement:
			call.Reply(r.answerArrangement(request))
		default:
			return false
		}
		return true
	}))
}

func (r registry) given() roster {
	if stored := r.env.Get(registryKey); stored != nil {
		return *codec.Stored[roster](stored)
	}
	return roster{}
}

func (r registry) answerDrain(d *drain) any {
	given, refusal := d.apply(r.given())
	if refusal != nil {
		return refusal
	}
	r.env.Put(registryKey, codec.Marshal(given))
	return &grant{d.Machine, given}
}

// answer gives a repeated claim the number that it had before.
func (r registry) answer(c *claim) any {
	given, next := r.given(), c.From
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
	given[next] = listing{Mesh: c.Mesh, Peer: c.Peer, Zone: c.Zone}
	r.env.Put(registryKey, codec.Marshal(given))
	return &grant{next, given}
}
