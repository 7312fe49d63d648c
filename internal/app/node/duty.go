package node

import (
	"context"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// Duty names something that the node has yet to do about the chain, or is empty if it may be stopped: every server that answers has
// been heard, their blocks have been read, and they have answered for each transaction that is due.
//
// A duty passes between the chain source and the groups, so one round of questions could miss it on its way. The second round's
// answers leave the gate after all that the first round's Steps have sent, and show whether anything has arrived since.
func (n *Node) Duty(ctx context.Context) (string, error) {
	first, err := n.askDuties(ctx)
	if err != nil || first.Open != "" {
		return first.Open, err
	}
	second, err := n.askDuties(ctx)
	if second.Open == "" && second.Progress != first.Progress {
		second.Open = "the node has just read a block or a letter"
	}
	return second.Open, err
}

func (n *Node) askDuties(ctx context.Context) (all op.Duty, err error) {
	wallet, err := call[op.Duty](ctx, n, group.Control, &op.GetDuty{})
	if err != nil {
		return all, err
	}
	shards, err := callShards[op.Duty](ctx, n, &op.GetDuty{})
	if err != nil {
		return all, err
	}
	for _, duty := range append(shards, wallet) {
		if duty.Open != "" {
			return *duty, nil
		}
		all.Progress += duty.Progress
	}
	all.Open = n.cfg.Chain.Lookout().Duty(time.Now())
	return all, nil
}
