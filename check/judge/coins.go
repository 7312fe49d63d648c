package judge

import (
	"maps"
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// leftBehind is the most that a channel may still be able to spend after a splice-out of all, in msat.
// It covers a fall in fees since the request, and is a tenth of the least such splice.
const leftBehind = 10_000_000

// checkTransactions holds each wallet's list of transactions to the chain and to its coins, and notes those that only paid a fee.
func (j *judge) checkTransactions() {
	for node := range sorted(j.Nodes) {
		var sum int64
		for _, listed := range final[*pb.ListTransactionsResponse](j, node).GetTransactions() {
			sum += listed.ReceivedSat - listed.SpentSat
			tx := j.chain.txs[listed.Txid]
			switch {
			case tx == nil || tx.Height != listed.BlockHeight || listed.FeeSat != 0 && listed.FeeSat != j.chain.fee(tx):
				j.breach(Lists, "%s lists {%v}, and the chain has %v", node, listed, tx)
			case listed.FeeSat > 0 && listed.SpentSat-listed.ReceivedSat == listed.FeeSat:
				j.ownSpends[tx.ID] = node
			}
		}
		for _, coin := range final[*pb.GetWalletResponse](j, node).GetCoins() {
			sum -= coin.AmountSat
		}
		if sum != 0 {
			j.breach(Lists, "the transactions of %s come to %d sat more than its coins", node, sum)
		}
	}
}

// isWalletsChild reports whether a transaction is one by which a wallet bumps its withdrawals or openings, within the limit of docs/coins.md.
func (j *judge) isWalletsChild(tx *record.Tx) bool {
	if j.ownSpends[tx.ID] == "" {
		return false
	}
	f := family{seen: map[string]bool{}}
	j.gather(&f, tx)
	return f.fees <= f.paidOut/10+f.change/100
}

// family is a child, the withdrawals and openings that it may have paid for, and their earlier children.
type family struct {
	seen map[string]bool
	// fees is what the children paid unasked, and change what they took of the others' outputs.
	fees, paidOut, change int64
}

// gather adds a member and its ancestors. A child's first input is its family's change. Others may be any coins, so their
// transactions count only if they waited for the same block.
func (j *judge) gather(f *family, member *record.Tx) {
	isSpend := func(tx *record.Tx) bool { return j.bumpable[tx.ID] || j.bought[tx.ID] > 0 }
	if isSpend(member) {
		for _, out := range member.Outputs {
			f.paidOut += out.Sat
		}
	} else if _, ordered := j.paid[member.ID]; !ordered {
		f.fees += j.chain.fee(member)
	}
	for i, input := range member.Inputs {
		parent := j.chain.txs[txid(input)]
		if parent == nil || parent.Height != member.Height && (i > 0 || isSpend(member)) || !isSpend(parent) && j.ownSpends[parent.ID] == "" {
			continue
		}
		taken := j.chain.outputs[input].Sat
		switch {
		case isSpend(parent) && !isSpend(member):
			f.change += taken
		case isSpend(member) && !isSpend(parent): // It has this change in its own.
			f.change -= taken
		}
		if isSpend(parent) {
			f.paidOut -= taken
		}
		if !f.seen[parent.ID] {
			f.seen[parent.ID] = true
			j.gather(f, parent)
		}
	}
}

// checkDeposits checks that each payment from the faucet, and nothing else, raised one event once it was final.
func (j *judge) checkDeposits() {
	due := map[thing]record.Output{}
	for _, g := range j.Grants {
		for _, outpoint := range j.chain.paying[g.Address] {
			if out := j.chain.outputs[outpoint]; out.Sat == g.Sat {
				due[thing{g.Node, "deposit", outpoint}] = out
			}
		}
	}
	for _, c := range j.Calls {
		for _, e := range eventsIn(c) {
			if d := e.GetDeposit(); d != nil {
				t := thing{c.Node, "deposit", d.Outpoint}
				if due[t] != (record.Output{Sat: d.AmountSat, Address: d.Address}) || j.depth(txid(d.Outpoint), c) < finalDepth {
					j.breach(Events, "{%v} in %v is no deposit, is not final, or has come before", d, c)
				}
				delete(due, t)
			}
		}
	}
	if len(due) > 0 {
		j.breach(Events, "no event told of %v", slices.Collect(maps.Keys(due)))
	}
}

// checkWithdrewAll checks that a withdrawal of everything had no change, and left no coin that its wallet had just shown.
func (j *judge) checkWithdrewAll(op string, first *record.Call, answer *pb.WithdrawResponse) {
	j.Seen["withdrawals of all"]++
	var spendable int64
	for _, c := range j.Calls {
		if wallet, ok := c.Response.(*pb.GetWalletResponse); ok && c.Node == first.Node && c.End < first.Start {
			spendable = wallet.Balance.GetSpendableSat()
		}
	}
	if tx := j.chain.txs[answer.Txid]; tx == nil || len(tx.Outputs) != 1 || answer.AmountSat+answer.FeeSat < spendable {
		j.breach(Everything, "%s is {%v}, from a wallet with %d sat, and the chain has %v", op, answer, spendable, tx)
	}
}

// checkSplicedAll checks a splice-out of everything that has locked. Nobody pays such a channel afterwards.
func (j *judge) checkSplicedAll(node string, s *pb.Splice) {
	j.Seen["splices of all"]++
	for _, ch := range final[*pb.ListChannelsResponse](j, node).GetChannels() {
		if ch.Alias == s.Channel && ch.SpendableMsat > leftBehind {
			j.breach(Everything, "{%v} has left {%v}", s, ch)
		}
	}
}
