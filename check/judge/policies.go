package judge

import (
	"math"
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// checkPolicies checks that a channel shows the last policy that was confirmed for it, or one that may have come later.
func (j *judge) checkPolicies() {
	changes := map[end][]*record.Call{}
	for _, c := range calling(j.Calls, "SetChannelPolicy") {
		at := end{c.Node, c.Request.(*pb.SetChannelPolicyRequest).Channel}
		changes[at] = append(changes[at], c)
		if c.OK() {
			j.Seen["policies set"]++
		}
	}
	for at, views := range sorted(j.views) {
		for _, v := range views {
			if !showsCurrentPolicy(v, changes[at]) {
				j.breach(Policies, "%v gives channel %s the chosen policy {%v}", v.call, at.channel, v.GetRouting().GetChosenPolicy())
				break
			}
		}
	}
}

func showsCurrentPolicy(v view, changes []*record.Call) bool {
	policy := v.GetRouting().GetChosenPolicy()
	asked := func(c *record.Call) bool {
		return c.Request.(*pb.SetChannelPolicyRequest).GetExpiryDeltaBlocks() == policy.GetExpiryDeltaBlocks()
	}
	if v.call.Method == "SetChannelPolicy" {
		return asked(v.call)
	}
	// Whatever was confirmed before this time had been replaced when the read began.
	replaced := math.Inf(-1)
	for _, c := range changes {
		if c.OK() && c.End < v.call.Start {
			replaced = max(replaced, c.Start)
		}
	}
	if policy == nil {
		return math.IsInf(replaced, -1)
	}
	// The request has no idempotency key, so one that got no answer can take effect at any later time.
	return slices.ContainsFunc(changes, func(c *record.Call) bool {
		return asked(c) && c.MayHaveActed() && c.Start < v.call.End && (!c.OK() || c.End >= replaced)
	})
}
