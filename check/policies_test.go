package main

import (
	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// inLastPolicies changes each chosen policy in the hub's final reads.
func inLastPolicies(f *forger, change func(*pb.ChannelRouting)) {
	edit(f, func(c *record.Call, a *pb.ListChannelsResponse) bool {
		for _, ch := range a.Channels {
			if ch.GetRouting().GetChosenPolicy() != nil {
				change(ch.Routing)
			}
		}
		return c.Node == record.Hub && f.final(c)
	})
}

var policyForgeries = []forgery{
	{"a policy is lost in a restart", judge.Policies, func(f *forger) {
		inLastPolicies(f, func(r *pb.ChannelRouting) { r.ChosenPolicy = nil })
	}},
	{"a channel has a policy that nobody set", judge.Policies, func(f *forger) {
		inLastPolicies(f, func(r *pb.ChannelRouting) { r.ChosenPolicy.ExpiryDeltaBlocks = 1000 })
	}},
	{"a policy is answered with another", judge.Policies, func(f *forger) {
		editOne(f, func(_ *record.Call, a *pb.SetChannelPolicyResponse) bool {
			a.Channel.Routing.ChosenPolicy.ExpiryDeltaBlocks--
			return true
		})
	}},
	{"a policy that was replaced comes back", judge.Policies, func(f *forger) {
		// A change that got no answer could explain any later read, so each is taken to have been confirmed just before the last.
		for i, c := range f.Calls {
			if c.Method == "SetChannelPolicy" && c.Token == "" && !c.OK() && c.MayHaveActed() {
				f.Calls[i] = clone(c)
				f.Calls[i].Result, f.Calls[i].End = record.OK, f.Audit-3e-6
			}
		}
		repeat(f, func(c *record.Call, a *pb.SetChannelPolicyResponse) bool {
			*c.Request.(*pb.SetChannelPolicyRequest).ExpiryDeltaBlocks, a.Channel.Routing.ChosenPolicy.ExpiryDeltaBlocks = 1000, 1000
			return true
		})
	}},
}
