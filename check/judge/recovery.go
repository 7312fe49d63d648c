package judge

import (
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	// closeCost is the most that a splice, a force close and its sweeps may cost one end, in sat.
	// It is far below the splice and the payment that the commitment has to include.
	closeCost = 15_000
	anchors   = 660
)

// beforeRecovery returns the part of a record in which no channel was force-closed.
func beforeRecovery(whole *record.Record) *record.Record {
	r := *whole
	if r.Recovery > 0 {
		height := r.HeightBy(r.Recovery)
		r.Calls = slices.DeleteFunc(slices.Clone(r.Calls), func(c *record.Call) bool { return c.Start > r.Recovery })
		r.Txs = slices.DeleteFunc(slices.Clone(r.Txs), func(tx record.Tx) bool { return tx.Height > height })
	}
	return &r
}

// checkRecovery checks that force closes brought each node's share of its channels to its wallet.
func (j *judge) checkRecovery(whole *record.Record) {
	after := &judge{Record: whole, chain: newChain(whole.Txs)}
	due, channels := map[string]int64{}, map[string]int64{}
	for node := range j.Nodes {
		due[node] = atRest(final[*pb.GetWalletResponse](j, node).GetBalance())
		for _, ch := range final[*pb.ListChannelsResponse](j, node).GetChannels() {
			if ch.Status == open {
				due[node] += ch.LocalMsat / 1000
				channels[node]++
			}
		}
	}
	closed := map[string]bool{}
	for _, c := range whole.Calls[len(j.Calls):] {
		j.checkError(c)
		if c.Method == "Keysend" && c.Refused() {
			j.breach(Refusals, "a payment before the force closes was refused for good: %v", c)
		}
		if p := paymentIn(c); p != nil && c.Method == "Keysend" {
			due[c.Node] -= p.AmountMsat / 1000
			due[j.names[p.NodeId]] += p.AmountMsat / 1000
		}
		for _, ch := range channelsIn(c) {
			if ch.Status == open && len(ch.Candidates) > 0 && !closed[ch.ChannelId] {
				closed[ch.ChannelId] = true
				if tx := after.chain.spender[ch.FundingOutpoint]; tx != nil && len(tx.Inputs) == 1 {
					j.Seen["force closes of the old funding"]++
				} else if tx != nil {
					j.Seen["force closes of a candidate"]++
				}
			}
		}
	}
	j.checkClosed(after)
	if whole.Stopped != "" {
		return
	}
	claims := j.checkInFlight(whole.Calls[len(j.Calls):], due)
	for node, sat := range sorted(due) {
		for _, ch := range final[*pb.ListChannelsResponse](after, node).GetChannels() {
			if ch.Status != pb.ChannelStatus_CHANNEL_STATUS_CLOSED {
				j.breach(Recoverable, "%s ends with channel %s %v, and %d msat in it", node, ch.ChannelId, ch.Status, ch.LocalMsat)
			}
		}
		after.checkReconciled(node)
		if got := after.walletOf(node); got < sat-channels[node]*closeCost-claims[node] || got > sat+channels[node]*anchors {
			j.breach(Recoverable, "%s had %d sat in its wallet and %d channels, and ends with %d in its wallet", node, sat, channels[node], got)
		}
	}
	j.Breaches = append(j.Breaches, after.Breaches...)
}

// checkClosed checks, over the whole run, that no channel is shown as closed before its close is final.
func (j *judge) checkClosed(whole *judge) {
	early := map[end]bool{}
	for _, c := range whole.Calls {
		for _, ch := range channelsIn(c) {
			at := end{c.Node, ch.ChannelId}
			if ch.Status != pb.ChannelStatus_CHANNEL_STATUS_CLOSED || early[at] {
				continue
			}
			standIn := ch.CloseReason == "recovered from the seed" // for any number of closes, so it names none
			if depth := whole.depth(ch.ClosingTxid, c); depth < finalDepth && !standIn || ch.RecoveringSat != 0 {
				early[at] = true
				j.breach(ClosedIsFinal, "%v is closed in %v, by %q at depth %d, with %d sat to come", at, c, ch.ClosingTxid, depth, ch.RecoveringSat)
			}
		}
	}
}
