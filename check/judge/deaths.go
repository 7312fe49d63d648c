package judge

import (
	"maps"
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// mayBeDead reports whether a conflict with a candidate can have been final by the end of a call.
// That takes the end of its settlement, or another spend of the funding or the coins of one of its members.
func (j *judge) mayBeDead(c *pb.Candidate, signed, by *record.Call) bool {
	s, id := j.settlements[c.SettlementId], txid(c.FundingOutpoint)
	if c.SettlementId == 0 || j.chain.txs[id] != nil {
		return false
	}
	for funding := range j.replaces[id] {
		if j.spentFinally(funding, by) {
			return true
		}
	}
	// All the members of a released transaction show it. One that left a draft may never have.
	if !slices.ContainsFunc(s.GetTransactions(), func(tx *pb.SettlementTransaction) bool { return tx.Txid == id }) {
		for _, m := range j.members[c.SettlementId] {
			if m.LeftOut != "" && j.leaverSpent(m, s, signed, by) {
				return true
			}
		}
	}
	return s.GetConfirmedTxid() == "" && (s.GetStatus() == pb.SettlementStatus_SETTLEMENT_STATUS_ABANDONED || j.Recovery == 0) ||
		j.depth(s.GetConfirmedTxid(), by) >= finalDepth
}

func (j *judge) spentFinally(outpoint string, by *record.Call) bool {
	rival := j.chain.spender[outpoint]
	return rival != nil && j.depth(rival.ID, by) >= finalDepth
}

// leaverSpent reports whether what a member brought to a settlement that it left can have been spent since.
func (j *judge) leaverSpent(m *pb.Member, s *pb.Settlement, signed, by *record.Call) bool {
	called := s.CreatedAt.AsTime().Sub(j.Began).Seconds()
	for at, views := range j.views {
		if at.node != record.Hub || views[0].Alias != m.Channel {
			continue
		}
		// Its funding at the roll call is in the last view before that, or in one up to the first after the signing.
		first := max(0, slices.IndexFunc(views, func(v view) bool { return v.call.End >= called })-1)
		for _, v := range views[first:] {
			if rival := j.chain.spender[v.FundingOutpoint]; rival != nil && rival.Height > j.HeightBy(called)-finalDepth+1 && j.spentFinally(v.FundingOutpoint, by) {
				return true
			}
			if v.call.Start > signed.End {
				break
			}
		}
		for _, node := range []string{record.Hub, j.names[m.NodeId]} {
			if theirs := j.views[end{node, at.channel}]; len(theirs) > 0 && j.coinsRespent(node, theirs[0].Alias, called, signed, by) {
				return true
			}
		}
	}
	return false
}

// coinsRespent reports whether a node had a splice-in waiting on a channel at a roll call, and has since spent,
// in a transaction that is now final, a coin that was spendable when the candidate was seen signed. No answer
// says which coins a draft had.
func (j *judge) coinsRespent(node, alias string, called float64, signed, by *record.Call) bool {
	waiting, spends := map[string]bool{}, map[string]float64{} // by key; and when each was first told of
	for _, c := range j.Calls {
		if c.Node != node {
			continue
		}
		var txs []string
		if answer, ok := c.Response.(interface{ GetTxid() string }); ok { // a withdrawal or an open
			txs = append(txs, answer.GetTxid())
		}
		for _, s := range splicesIn(c) {
			_, known := waiting[s.IdempotencyKey]
			switch {
			case s.AmountSat <= 0:
			case s.Channel != alias:
				txs = append(txs, s.Txid)
			case !known || !Unfinished(s) && c.End < called:
				waiting[s.IdempotencyKey] = s.CreatedAt.AsTime().Sub(j.Began).Seconds() < signed.End && (Unfinished(s) || c.End >= called)
			}
		}
		for _, tx := range txs {
			if _, known := spends[tx]; !known {
				spends[tx] = c.End
			}
		}
	}
	if !slices.Contains(slices.Collect(maps.Values(waiting)), true) {
		return false
	}
	for tx, told := range spends {
		if told > called && j.depth(tx, by) >= finalDepth &&
			slices.ContainsFunc(j.chain.txs[tx].Inputs, func(coin string) bool { return j.depth(txid(coin), signed) >= finalDepth }) {
			return true
		}
	}
	return false
}
