package shard

import (
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// reconnectTime is how long a shard's peers may take to find its new leader.
const reconnectTime = 10 * time.Second

// collect acts on what the channels have raised, in the Step that stores its cause.
func (s *shard) collect(channels []*entry) {
	for _, e := range channels {
		if s.stopping {
			e.AbandonArrivals()
		}
		e.Drain(func(event events.Event) {
			s.act(e, event)
			s.shared.Recycle(event)
		})
	}
	if len(s.committed) > 0 {
		s.htlcSwitch.Committed(s.committed)
		s.committed = emptied(s.committed)
	}
}

func (s *shard) act(e *entry, event events.Event) {
	switch ev := event.(type) {
	case *events.Committed:
		admitted := s.admitter.committed(e.remote, paymentKey{ev.Channel, ev.ID})
		ev.Refuse, ev.Asked = ev.Refuse || !admitted, e.remote.payer.asksFirst
		ev.Inherited = e.Doubts.Inherited(ev.ID)
		ev.Abandoned = e.Doubts.Abandoned(ev.ID) || s.stopping && !ev.Inherited
		s.committed = append(s.committed, htlc.Incoming(*ev))
	case *events.Ended:
		if ev.Unsigned != nil && ev.Unsigned.Bare() {
			s.htlcSwitch.Describe(ev.Origin)
		} else if ev.Unsigned == nil || !s.parking.takeBack(e, *ev.Unsigned) {
			s.ended(e, ev.Origin, ev.Hash, ev.Paid, ev.Outcome)
		}
		if ev.Expiry != 0 && !e.Settles { // only a spliced wallet is sure to answer askForReceipts
			s.htlcSwitch.Recovery.KeepCopy(ev.Origin, ev.Expiry, ev.Outcome.Preimage)
		}
	case *events.Cleared:
		s.cleared(e, htlc.Outgoing(*ev))
	case *events.Reversed:
		s.htlcSwitch.Invoices.Reverse((*htlc.Reversal)(ev))
		s.buyer.ExpectRepayment(e.Peer, ev.Hash)
	case *events.Returned:
		if ev.OnChain {
			s.htlcSwitch.Payments.TimedOut(ev.Origin, ev.Hash, ev.Amount, e.Peer)
		} else {
			s.htlcSwitch.Payments.Returned(ev.Origin, ev.Hash, ev.Amount)
		}
	case *events.Refunded:
		s.htlcSwitch.Refunded(e.Alias, (*htlc.Reversal)(ev))
	case *events.Unclaimable:
		s.htlcSwitch.Invoices.Withdraw((*htlc.Unclaimable)(ev))
	case *events.Outdated, *events.PaidOut, *events.LateWord, *events.Receipt, *events.OwnClaim, *events.Tell:
		s.recovery.Act(&e.recovery, event)
	case *events.Untold:
		s.htlcSwitch.Invoices.Disown((*htlc.Unclaimable)(ev))
	case *events.PayerAbsent:
		s.htlcSwitch.Recovery.PayerAbsent(ev.Channel, ev.ID, ev.Hash)
	case *events.TimedOut:
		s.htlcSwitch.Recovery.ShareTimeout(onchain.Timeout(*ev))
	case *events.Awaited:
		s.htlcSwitch.Recovery.AwaitCollection(htlc.PaymentID(*ev))
	case *events.Collected:
		s.htlcSwitch.Recovery.ShareCollection(e.Alias, onchain.Collection(*ev))
	case *events.FoundPayer:
		s.htlcSwitch.Recovery.FoundPayer(e.Alias, ev.ID, ev.Hash, ev.Amount.Msat(), channel.TaggedAlias(e.Channel))
	case *events.SettledUnseen:
		s.htlcSwitch.Recovery.SettledUnseen(e.Alias, ev.ID, ev.Preimage)
	case *events.Paused:
		s.meter.Paused(ev.Settlement, e.Alias, ev.End.Sub(ev.Start))
		s.observe((*op.Pause)(ev))
	case *events.SpliceChanged:
		s.report((*op.Splice)(ev))
	case *events.Resized:
		activity{&s.host}.used(e)
		s.report((*op.Resized)(ev))
	case *events.Wake:
		s.wake(e, op.Wake(*ev))
	case *events.Funded:
		s.feed.File((*op.Opening)(ev))
	case *events.Booked:
		s.feed.Post((*ledger.Posting)(ev))
		if !e.Opening.Unpaid() {
			s.market.endSale(e)
		}
	case *events.Report:
		ev.Failover = ev.Offline && s.shared.Now.Before(s.started.Add(reconnectTime))
		s.tell((*letters.Report)(ev))
	case *events.NeedCoins:
		s.tell(&letters.NeedCoins{Channel: e.Alias, Need: letters.CoinRequest(*ev)})
	case *events.ReleaseCoins:
		s.tell(&letters.ReleaseCoins{Channel: e.Alias, Claims: ev.Claims, Height: s.shared.Height, Only: ev.Only, Signed: ev.Signed, FeeLimit: ev.FeeLimit})
	case *events.Stalled:
		s.tell(&letters.Stalled{Channel: e.Alias, Stall: wallet.Stall(*ev)})
	case *events.SpliceOut:
		s.tell((*letters.SpliceOut)(ev))
	case *events.Earmark:
		s.tell(&letters.Earmark{Channel: e.Alias, Amount: ev.Amount, Declined: ev.Declined})
	case *events.Publish:
		s.tell(&letters.Publish{Tx: ev.Tx, Funding: ev.Funding, Shared: ev.Shared, Close: ev.Close})
	case *events.Accepted:
		s.tell(&letters.Opening{Ticket: e.Opening.Ticket, Channel: e.Alias, Output: &ev.Output})
	case *events.FundingSigned:
		s.tell(&letters.Opening{Ticket: e.Opening.Ticket, Channel: e.Alias})
	case *events.OpenFailed:
		s.tell(&letters.Opening{Ticket: e.Opening.Ticket, Channel: e.Alias, Failure: ev.Err})
	case *events.CheckMempool:
		s.inputs.checkMempool(e.Alias, ev.Coin)
	case *events.CheckInputs:
		s.inputs.check(e, ev)
	case *events.CameBack:
		s.env.Fence() // as for a new link
	case *events.Outran:
		s.env.Fence() // If it ran ahead of the vault, a second restore would close a channel that has had no payment.
	case *events.Placed:
		s.htlcSwitch.Name(ev.ShortID, e.Alias, e.Routing.IsPublic())
	case *events.Announced:
		publicChannels{&s.host}.announced(e, ev)
	case *events.Bumped:
		var answer any = ev.Err
		if ev.Err == nil {
			answer = e.View()
		}
		for _, call := range e.bumps {
			call.Reply(answer)
		}
		e.bumps = nil
	case *events.Broadcast:
		s.broadcastClose(e.Alias, ev.Txs)
	case *events.Peek:
		env, alias := s.env, e.Alias
		s.Chain.Mempool(ev.Outputs, func(txs []*wire.MsgTx) { env.Post(&overheard{alias, txs}) })
	case *events.Lost:
		s.tell(&letters.Forget{TxIDs: ev.TxIDs, By: ev.By})
	case *events.FindClose:
		s.tell(&letters.FindClose{Channel: e.Alias, Funding: ev.Funding})
	case *events.Owes:
		s.repayments.owe(e, ev.Amount(), ev.Parts)
	case *events.KeptForward:
		s.repayments.oweKept(e, ev)
	case *events.Unpushed:
		s.repayments.owePush(e, ev)
	case *events.SettleNow:
		s.tell((*letters.SettleNow)(ev))
	case *events.Spent:
		s.fundingSpent(e, ev)
	}
}

// links is the shard as the switch sees it.
type links shard

// Height implements htlcswitch.Channels.
func (l *links) Height() int32 { return l.blocks.Tip() }

// ChainUnsynced implements htlcswitch.Channels.
func (l *links) ChainUnsynced() string { return l.blocks.ChainUnsynced() }

// Resolve implements htlcswitch.Channels.
func (l *links) Resolve(alias ln.ShortID, id uint64, o htlc.Outcome) (collected ln.Msat, untold *htlc.Settled) {
	l.admitter.end(paymentKey{alias, id})
	e := l.table.Use(alias)
	if e == nil {
		return 0, nil
	}
	awaited := channel.AwaitedAmount(e.Channel, id)
	e.Resolve(id, o)
	if o.Preimage == nil {
		return 0, nil
	}
	activity{&l.host}.used(e)
	if l.needsCopy(e) {
		untold = channel.Settled(e.Channel, id)
	}
	return awaited - channel.AwaitedAmount(e.Channel, id), untold
}

// Unanswered implements htlcswitch.Channels.
func (l *links) Unanswered(alias ln.ShortID, id uint64) (in htlc.Incoming, ok bool) {
	if e := l.table.Get(alias); e != nil {
		return e.Unanswered(id)
	}
	return in, false
}
