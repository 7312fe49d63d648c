package judge

import (
	"math"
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
	j.enterBought()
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
		if why := balance.GetIncomplete(); len(why) > 0 {
			j.breach(Books, "%s has lost no record, but says that its balance is incomplete: %q", node, why)
		}
		if b := balance.GetChannels(); b.GetQueuedInSat()|b.GetQueuedOutSat() != 0 {
			j.breach(CoinsComeBack, "every splice of %s has ended, but its balance is {%v}", node, b)
		}
	}
	for _, request := range final[*pb.ListSpliceRequestsResponse](j, record.Hub).GetRequests() {
		j.breach(SplicedOnce, "every splice has ended, but the hub still holds {%v}", request)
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

const (
	// initiatorWeight is what the side that starts a replacement pays for: the common fields (42),
	// the old funding's input (386) and the new funding's output (172).
	initiatorWeight = 600
	// lateBump is how long an unanswered bump may take once every fault is repaired, in seconds.
	lateBump = 10.0
)

// enterBumps charges an end that bumped its peer's splice. It has no request to show the fee in, so
// the fee is its change in the candidate. Each takes a call of its own. A share that no call explains
// is not entered, and then the books do not add up.
func (j *judge) enterBumps() {
	for at, views := range sorted(j.views) {
		bumps := slices.DeleteFunc(calling(j.ops[""], "BumpSplice"), func(c *record.Call) bool {
			return c.Node != at.node || c.Request.(*pb.BumpSpliceRequest).Channel != at.channel
		})
		slices.Reverse(bumps) // the newest is the likeliest
		own, peers := j.lockedSplices(at.node), j.lockedSplices(j.names[views[0].NodeId])
		for i, v := range views {
			for _, c := range v.Candidates {
				id := txid(c.FundingOutpoint)
				if !standard(c) || c.LocalChangeSat >= 0 || own[id] || !peers[id] {
					continue
				}
				own[id] = true
				made := slices.IndexFunc(bumps, func(bump *record.Call) bool { return j.mayHaveMade(bump, c, views[:i+1]) })
				if made >= 0 && replacesAnother(c, views[:i+1]) {
					bumps = slices.Delete(bumps, made, made+1)
					j.Seen["bumps of the peer's splice"]++
					j.paid[id] -= c.LocalChangeSat
					j.ledger[at.node].channels += c.LocalChangeSat * 1000
				}
			}
		}
	}
}

// lockedSplices returns the transactions in which a node's own requests locked.
func (j *judge) lockedSplices(node string) map[string]bool {
	locked := map[string]bool{}
	for _, s := range final[*pb.ListSplicesResponse](j, node).GetSplices() {
		if s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED {
			locked[s.Txid] = true
		}
	}
	return locked
}

// standard reports whether a candidate is a signed splice outside any settlement.
func standard(c *pb.Candidate) bool { return c.GetSigned() && c.SettlementId == 0 }

// replacesAnother reports whether another standard candidate was signed on the same funding before c.
// The last of the views is the first to show c signed.
func replacesAnother(c *pb.Candidate, views []view) bool {
	return slices.ContainsFunc(views, func(v view) bool {
		oldest := slices.IndexFunc(v.Candidates, standard)
		return v.FundingOutpoint == views[len(views)-1].FundingOutpoint && oldest >= 0 && v.Candidates[oldest].FundingOutpoint != c.FundingOutpoint
	})
}

// mayHaveMade reports whether a bump's rate and time fit c. The last of the views is the first to show c signed.
func (j *judge) mayHaveMade(bump *record.Call, c *pb.Candidate, views []view) bool {
	share := math.Ceil(bump.Request.(*pb.BumpSpliceRequest).FeeRateSatPerVbyte * initiatorWeight / 4)
	if !bump.MayHaveActed() || bump.Start >= views[len(views)-1].call.End || float64(-c.LocalChangeSat) > share {
		return false
	}
	if answer, ok := bump.Response.(*pb.BumpSpliceResponse); ok { // it answers once its replacement is signed
		return standard(candidate(answer.Channel, c.FundingOutpoint))
	}
	// A fault can hold an unanswered call up until the next calm.
	by := bump.End
	if i, _ := slices.BinarySearch(j.Calms, bump.Start); i < len(j.Calms) {
		by = max(by, j.Calms[i])
	}
	return !slices.ContainsFunc(views, func(v view) bool {
		return v.call.Start > by+lateBump && candidate(v.Channel, c.FundingOutpoint) == nil
	})
}

// enterFees accounts for every transaction on the chain. The hub pays what the members of a
// settlement do not, and for the spend of its own coin with which it abandons one.
func (j *judge) enterFees(faucet map[string]bool) {
	settled, abandoned := map[string]*pb.SettlementTransaction{}, 0
	for _, s := range final[*pb.ListSettlementsResponse](j, record.Hub).GetSettlements() {
		j.Seen["settlement replacements"] += max(0, len(s.Transactions)-1)
		if s.Status == pb.SettlementStatus_SETTLEMENT_STATUS_LOCKED {
			j.Seen["settlements: locked"]++
		} else {
			j.Seen["settlements: abandoned"]++
			abandoned++
		}
		for _, tx := range s.Transactions {
			if (j.chain.txs[tx.Txid] != nil) != (tx.Txid == s.ConfirmedTxid) {
				j.breach(SplicedOnce, "the chain disagrees about %s in settlement {%v}", tx.Txid, s)
			}
			if tx.HubFeeSat+tx.ChildFeeSat > s.FeeBudgetSat {
				j.breach(Books, "settlement {%v} is over its budget", s)
			}
			if tx.Txid == s.ConfirmedTxid {
				settled[tx.Txid] = tx
			}
		}
	}
	for id, tx := range sorted(j.chain.txs) {
		if faucet[id] || j.isFaucets(tx) {
			continue
		}
		j.minersFees += j.chain.fee(tx)
		paid, known := j.paid[id]
		rest := j.chain.fee(tx) - paid
		switch {
		case settled[id] != nil:
			if j.ledger[record.Hub].wallet -= rest; rest != settled[id].HubFeeSat {
				j.breach(Books, "the members leave the hub %d sat of the fee of {%v}", rest, settled[id])
			}
		case j.bought[id] > 0: // what the requests that shared it were not told of
			if known || j.bought[id] > 1 {
				j.Seen["first payments that shared a funding"] += j.bought[id]
			}
			if j.ledger[record.Hub].wallet -= rest; rest <= 0 {
				j.breach(Books, "transaction %s pays a fee of %d sat, and the requests in it report %d", id, paid+rest, paid)
			}
		case !known && j.isChild(tx, settled[txid(tx.Inputs[0])]):
			j.Seen["settlement children"]++
			j.ledger[record.Hub].wallet -= rest
		case !known && j.isWalletsChild(tx):
			j.Seen["children of withdrawals and openings"]++
			j.ledger[j.ownSpends[id]].wallet -= rest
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

// isChild reports whether a transaction is the child that the hub names for a settlement, or a cheaper
// one that was mined before that could replace it.
func (j *judge) isChild(tx *record.Tx, parent *pb.SettlementTransaction) bool {
	if tx.ID == parent.GetChildTxid() {
		return j.chain.fee(tx) == parent.ChildFeeSat
	}
	return j.chain.txs[parent.GetChildTxid()] == nil && j.chain.fee(tx) < parent.GetChildFeeSat()
}

// isFaucets reports whether a transaction spends a coinbase, as only the faucet can.
func (j *judge) isFaucets(tx *record.Tx) bool { return j.chain.txs[txid(tx.Inputs[0])] == nil }
