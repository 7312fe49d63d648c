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

// isWalletsChild reports whether a transaction is one by which a wallet bumps its withdrawal or opening, within the limit of docs/coins.md.
func (j *judge) isWalletsChild(tx *record.Tx) bool {
	parent := j.chain.txs[txid(tx.Inputs[0])]
	if j.ownSpends[tx.ID] == "" || len(tx.Inputs) != 1 || !j.bumpable[parent.ID] && j.bought[parent.ID] == 0 && j.ownSpends[parent.ID] == "" {
		return false
	}
	for j.ownSpends[parent.ID] != "" && !j.bumpable[parent.ID] && j.bought[parent.ID] == 0 { // an earlier child
		parent = j.chain.txs[txid(parent.Inputs[0])]
	}
	change := j.chain.outputs[tx.Inputs[0]].Sat
	var total int64
	for _, out := range parent.Outputs {
		total += out.Sat
	}
	return (j.bumpable[parent.ID] || j.bought[parent.ID] > 0) && j.chain.fee(tx) <= (total-change)/10+change/100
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
