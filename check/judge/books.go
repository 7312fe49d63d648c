package judge

import (
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// account is what a node should hold, worked out from the requests, their outcomes and the chain.
type account struct {
	wallet   int64 // sat
	channels int64 // msat
	// closes counts its closed channels. Each moved a share from channels to wallet, which is not
	// known from outside, and rounded it down to a satoshi.
	closes int64
}

func (j *judge) checkBooks() {
	faucet := map[string]bool{}
	for _, g := range j.Grants {
		j.ledger[g.Node].wallet += g.Sat
		for _, outpoint := range j.chain.paying[g.Address] {
			if j.chain.outputs[outpoint].Sat == g.Sat {
				faucet[txid(outpoint)] = true
			}
		}
	}
	j.enterCloses()
	j.enterBumps()
	j.enterFees(faucet)

	var hub, phones []*pb.Channel
	for node, due := range sorted(j.ledger) {
		channels := final[*pb.ListChannelsResponse](j, node).GetChannels()
		if node == record.Hub {
			hub = channels
		} else {
			phones = append(phones, channels...)
		}
		wallet, local := j.walletOf(node), j.shareOf(node, channels)
		off := (wallet-due.wallet)*1000 + local - due.channels
		if due.closes == 0 && (wallet != due.wallet || off != 0) || max(off, -off) > 999*due.closes {
			j.breach(Books, "%s holds %d sat on chain and %d msat in channels, and should hold %d and %d; off by %d msat after %d closes",
				node, wallet, local, due.wallet, due.channels, off, due.closes)
		}
		balance := final[*pb.GetBalanceResponse](j, node)
		if b := balance.GetChannels(); b.GetLocalMsat() != local || atRest(balance.GetWallet()) != wallet ||
			b.GetInFlightMsat()|b.GetPendingInSat()|b.GetPendingOutSat()|b.GetOpeningMsat()|b.GetClosingMsat() != 0 {
			j.breach(Books, "%s has %d sat in coins and %d msat in channels, but its balance is {%v}", node, wallet, local, balance)
		}
	}
	if why := Disagreement(hub, phones); why != "" {
		j.breach(Books, "at the end, %s", why)
	}
}

// hubAnchorReserve is the default in docs/configuration.md, in sat. A phone's is 0.
const hubAnchorReserve = 2_000_000

// walletOf adds up a node's coins, which must all be on the chain, and free or in the anchor reserve.
func (j *judge) walletOf(node string) (sat int64) {
	wallet := final[*pb.GetWalletResponse](j, node)
	reserve := wallet.GetBalance().GetAnchorReserveSat()
	if reserve > hubAnchorReserve || reserve > 0 && node != record.Hub {
		j.breach(CoinsComeBack, "%s keeps %d sat for anchors, which is more than its setting", node, reserve)
	}
	for _, coin := range wallet.GetCoins() {
		sat += coin.AmountSat
		if coin.ReservedBy == "anchor reserve" && coin.AmountSat <= reserve {
			reserve -= coin.AmountSat
		} else if coin.ReservedBy != "" {
			j.breach(CoinsComeBack, "%s still reserves {%v}", node, coin)
		}
		if !j.chain.unspent(coin.Outpoint, coin.AmountSat) {
			j.breach(Books, "%s lists {%v}, which is not unspent on chain", node, coin)
		}
	}
	return sat
}

// atRest is what a wallet holds that waits for nothing.
func atRest(w *pb.WalletBalance) int64 { return w.GetSpendableSat() + w.GetAnchorReserveSat() }

// shareOf adds up a node's share of its open channels.
func (j *judge) shareOf(node string, channels []*pb.Channel) (msat int64) {
	for _, ch := range channels {
		if ch.Status != open {
			continue
		}
		msat += ch.LocalMsat
		if !j.chain.unspent(ch.FundingOutpoint, ch.CapacitySat) {
			j.breach(NoClose, "%s shows channel %s open, and its funding %s is spent", node, ch.ChannelId, ch.FundingOutpoint)
		}
		if i := slices.IndexFunc(j.closing[ch.ChannelId], (*record.Call).OK); i >= 0 {
			j.breach(NeverBack, "channel %s began to close in %v, and is open at %s", ch.ChannelId, j.closing[ch.ChannelId][i], node)
		}
	}
	return msat
}

// enterCloses charges each closing fee to the channel's opener.
func (j *judge) enterCloses() {
	for at, views := range sorted(j.views) {
		last := views[len(views)-1]
		tx := j.chain.spender[last.FundingOutpoint]
		if last.Status <= open || tx == nil {
			continue
		}
		if tx.ID != last.ClosingTxid || len(tx.Inputs) != 1 || len(tx.Outputs) > 2 {
			j.breach(NoClose, "%v names %q as its close, and %s spends its funding in %d outputs", at, last.ClosingTxid, tx.ID, len(tx.Outputs))
		}
		j.ledger[at.node].closes++
		if last.Opener {
			j.Seen["channels closed"]++
			j.paid[tx.ID] += j.chain.fee(tx)
			j.ledger[at.node].wallet -= j.chain.fee(tx)
		}
	}
}

// enterBumps charges an end that bumped its peer's splice. It has no request to show the fee in, so
// the fee is its change in the candidate.
func (j *judge) enterBumps() {
	for at, views := range sorted(j.views) {
		bumps := slices.DeleteFunc(calling(j.ops[""], "BumpSplice"), func(c *record.Call) bool {
			return c.Node != at.node || c.Request.(*pb.BumpSpliceRequest).Channel != at.channel
		})
		charged := map[string]bool{}
		for _, s := range final[*pb.ListSplicesResponse](j, at.node).GetSplices() {
			charged[s.Txid] = charged[s.Txid] || s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED
		}
		for _, v := range views {
			for _, c := range v.Candidates {
				id := txid(c.FundingOutpoint)
				if c.SettlementId == 0 && c.Signed && c.LocalChangeSat < 0 && !charged[id] && j.chain.txs[id] != nil && actedBy(bumps, v.call.End) {
					charged[id] = true
					j.Seen["bumps of the peer's splice"]++
					j.paid[id] -= c.LocalChangeSat
					j.ledger[at.node].channels += c.LocalChangeSat * 1000
				}
			}
		}
	}
}

// enterFees accounts for every transaction on the chain. The hub pays what the members of a
// settlement do not, and for the spend of its own coin with which it abandons one.
func (j *judge) enterFees(faucet map[string]bool) {
	settled, abandoned := map[string]bool{}, 0
	for _, s := range final[*pb.ListSettlementsResponse](j, record.Hub).GetSettlements() {
		j.Seen["settlement replacements"] += max(0, len(s.Transactions)-1)
		if s.Status == pb.SettlementStatus_SETTLEMENT_STATUS_LOCKED {
			j.Seen["settlements: locked"]++
			settled[s.ConfirmedTxid] = true
		} else {
			j.Seen["settlements: abandoned"]++
			abandoned++
		}
		for _, tx := range s.Transactions {
			if (j.chain.txs[tx.Txid] != nil) != (tx.Txid == s.ConfirmedTxid) {
				j.breach(SplicedOnce, "the chain disagrees about %s in settlement {%v}", tx.Txid, s)
			}
		}
	}
	for id, tx := range sorted(j.chain.txs) {
		paid, known := j.paid[id]
		rest := j.chain.fee(tx) - paid
		switch {
		case faucet[id] || j.isFaucets(tx):
		case settled[id]:
			j.ledger[record.Hub].wallet -= rest
		case !known && abandoned > 0 && len(tx.Outputs) == 1:
			abandoned--
			j.ledger[record.Hub].wallet -= rest
		case !known:
			j.breach(Books, "no answer accounts for transaction %v", *tx)
		case rest != 0:
			j.breach(Books, "transaction %s pays a fee of %d sat, and the nodes report %d", id, paid+rest, paid)
		}
	}
}

// isFaucets reports whether a transaction spends a coinbase, as only the faucet can.
func (j *judge) isFaucets(tx *record.Tx) bool { return j.chain.txs[txid(tx.Inputs[0])] == nil }
