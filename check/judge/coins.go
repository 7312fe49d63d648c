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
	return j.ownSpends[tx.ID] != "" && j.chain.fee(tx) <= j.familyBudget(tx, map[string]bool{})
}

// familyBudget sums over the withdrawals and openings that a child may have paid for. Its first input is their change. Others
// may be any coins, so their transactions count only if they waited for the same block.
func (j *judge) familyBudget(child *record.Tx, seen map[string]bool) (budget int64) {
	isSpend := func(tx *record.Tx) bool { return j.bumpable[tx.ID] || j.bought[tx.ID] > 0 }
	for i, input := range child.Inputs {
		parent := j.chain.txs[txid(input)]
		if parent == nil || seen[parent.ID] || parent.Height != child.Height && (i > 0 || isSpend(child)) {
			continue
		}
		seen[parent.ID] = true
		if isSpend(parent) {
			change, total := j.chain.outputs[input].Sat, int64(0)
			for _, out := range parent.Outputs {
				total += out.Sat
			}
			budget += (total - change) / 10
			if !isSpend(child) { // A later spend has this change in its own.
				budget += change / 100
			}
		}
		if isSpend(parent) || j.ownSpends[parent.ID] != "" { // or an earlier child
			budget += j.familyBudget(parent, seen)
		}
	}
	return budget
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
