package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
)

const (
	followUpEvery = 15 * time.Second
	// lookEvery is how often the operator looks at the open settlements.
	lookEvery = 250 * time.Millisecond
	// sampleSize is how many members of each released transaction have their commitments read.
	sampleSize = 16
)

// operator orders settlements and bumps, and tells the miner what may be mined.
type operator struct {
	*Bench
	// samplers runs the reading of commitments, which must not hold up an order.
	samplers *errgroup.Group
	byAlias  map[ln.ShortID]int
	// known has the last word on each settlement, oldest first.
	known []*record.Settlement
	// ordered counts the waves that have been ordered.
	ordered int
}

func newOperator(b *Bench, samplers *errgroup.Group) *operator {
	o := &operator{Bench: b, samplers: samplers, byAlias: map[ln.ShortID]int{}}
	for i, c := range b.run.Channels {
		o.byAlias[c.Hint.Channel] = i
	}
	return o
}

// duty is an order that the schedule calls for: a wave's settlement, or its nth bump.
type duty struct {
	at          time.Duration
	wave, round int
}

func (o *operator) work(ctx context.Context) error {
	var duties []duty
	for i, w := range o.Plan.Waves {
		for round := range len(w.Bumps) + 1 {
			duties = append(duties, duty{w.RoundStart(round), i, round})
		}
	}
	slices.SortStableFunc(duties, func(a, b duty) int { return cmp.Compare(a.at, b.at) })
	followUp := workload.Forever
	for {
		next := workload.Forever
		if len(duties) > 0 {
			next = duties[0].at
		}
		if !o.clock.Until(ctx, min(next, followUp, o.clock.Now()+lookEvery)) {
			return nil
		}
		var err error
		switch now := o.clock.Now(); {
		case now >= next && duties[0].round == 0:
			o.ordered, followUp = o.ordered+1, next+followUpEvery
			err, duties = o.settle(ctx, duties[0].wave), duties[1:]
		case now >= next:
			err, duties = o.bump(ctx, duties[0]), duties[1:]
		case now >= followUp:
			err, followUp = o.followUp(ctx), followUp+followUpEvery
		case slices.ContainsFunc(o.known, isOpen):
			err = o.look(ctx, true)
		}
		if o.settling.Store(slices.ContainsFunc(o.known, isOpen)); err != nil {
			return err
		}
	}
}

func isOpen(s *record.Settlement) bool {
	return s.Status != op.SettlementLocked && s.Status != op.SettlementAbandoned
}

// order makes and records a call. A refusal is left for the audit to judge.
func (o *operator) order(order record.Order, call func(*record.Order) error) error {
	made, err := o.clock.Time(func() error { return call(&order) })
	order.Call = made
	o.run.Orders = append(o.run.Orders, order)
	if made.Code == record.Undecided {
		return err
	} else if err != nil {
		o.say("the hub refuses: %q", err)
	}
	return nil
}

func (o *operator) settle(ctx context.Context, wave int) error {
	rate := miner.Market(o.Plan.Chain, o.clock.Now())
	if wave == record.FollowUp {
		o.say("ordering a settlement for members who were left out")
	} else {
		members := o.Plan.Waves[wave].Members
		outs := len(slices.DeleteFunc(slices.Clone(members), func(m workload.Member) bool { return m.Amount > 0 }))
		o.say("ordering %s and %s settled at %.3g sat/vB", count(len(members)-outs, "splice-in"), count(outs, "splice-out"), rate.SatPerVByte())
	}
	return o.order(record.Order{Wave: wave, FeeRate: rate}, func(order *record.Order) error {
		begun, err := askHub(ctx, o.Bench, hub.Settle, &op.Settle{Key: fmt.Sprint("order ", len(o.run.Orders)), FeeRate: rate})
		if err != nil {
			return err
		}
		for _, s := range begun.Settlements {
			order.Settlements = append(order.Settlements, s.ID)
			o.known = append(o.known, &record.Settlement{Wave: wave, Settlement: op.Settlement{ID: s.ID, Members: s.Members}})
		}
		return nil
	})
}

// followUp settles for the well-behaved members who wait, unless the next wave's order is about to.
func (o *operator) followUp(ctx context.Context) error {
	if o.ordered < len(o.Plan.Waves) && o.Plan.Waves[o.ordered].At-o.clock.Now() <= workload.RequestWindow {
		return nil
	}
	if p, err := o.pollPeers(ctx); err != nil || p.Waiting == 0 {
		return err
	}
	return o.settle(ctx, record.FollowUp)
}

func (o *operator) bump(ctx context.Context, d duty) error {
	if err := o.look(ctx, true); err != nil {
		return err
	}
	for _, s := range o.known {
		if s.Wave != d.wave || !isOpen(s) || s.Confirmations > 0 {
			continue
		}
		// Below 4 sat/vB, a quarter more is less than mempools ask of a replacement.
		rate := max(miner.Market(o.Plan.Chain, o.clock.Now()), (5*s.FeeRate+3)/4, splice.ReplacingFeeRate(s.FeeRate))
		o.say("bumping settlement %d to %.3g sat/vB", s.ID, rate.SatPerVByte())
		err := o.order(record.Order{Wave: d.wave, Round: d.round, FeeRate: rate, Settlements: []uint64{s.ID}}, func(*record.Order) error {
			_, err := askHub(ctx, o.Bench, hub.BumpSettlement, &op.BumpSettlement{ID: s.ID, FeeRate: rate})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// look takes in what has become of the settlements.
func (o *operator) look(ctx context.Context, openOnly bool) error {
	list, err := askHub(ctx, o.Bench, hub.ListSettlements, &op.ListSettlements{OpenOnly: openOnly})
	if err != nil {
		return err
	}
	unlisted := func(k *record.Settlement) bool {
		return isOpen(k) && !slices.ContainsFunc(list.Settlements, func(s op.Settlement) bool { return s.ID == k.ID })
	}
	if openOnly && slices.ContainsFunc(o.known, unlisted) {
		return o.look(ctx, false)
	}
	allowed := map[chainhash.Hash]miner.Origin{}
	for _, s := range list.Settlements {
		k := o.recognise(s)
		for i := len(k.Released); i < len(s.Released); i++ {
			tx := s.Released[i]
			o.say("settlement %d: candidate %d is out, with %s at %.3g sat/vB (%.8s)", s.ID, i+1, count(tx.Members, "member"), tx.FeeRate.SatPerVByte(), tx.TxID)
			allowed[tx.TxID] = miner.Origin{Settlement: s.ID, Wave: k.Wave}
			if s.Status != op.SettlementLocked {
				o.sample(ctx, s)
			}
		}
		switch {
		case s.Status == op.SettlementAbandoned && isOpen(k):
			o.say("settlement %d is abandoned: %q", s.ID, s.Reason)
		case s.Status == op.SettlementLocked && isOpen(k):
			o.say("settlement %d is locked", s.ID)
		case s.Confirmations > 0 && s.Confirmed != k.Confirmed:
			o.say("settlement %d is in a block (%.8s)", s.ID, s.Confirmed)
		}
		k.Settlement = s
	}
	if len(allowed) > 0 {
		_, err = miner.Allow.Call(ctx, o.chain, allowed)
	}
	return err
}

// recognise finds a settlement among the known. One that nobody ordered was split from the latest
// that had its members, and belongs to the same wave.
func (o *operator) recognise(s op.Settlement) *record.Settlement {
	if i := slices.IndexFunc(o.known, func(k *record.Settlement) bool { return k.ID == s.ID }); i >= 0 {
		return o.known[i]
	}
	split := &record.Settlement{Wave: record.FollowUp, Settlement: op.Settlement{ID: s.ID}}
	for _, k := range o.known {
		if len(s.Members) > 0 && slices.ContainsFunc(k.Members, func(m op.Member) bool { return m.Channel == s.Members[0].Channel }) {
			split.Wave = k.Wave
		}
	}
	o.known = append(o.known, split)
	return split
}

// sample reads the commitments of some of a settlement's members while its candidates are open.
func (o *operator) sample(ctx context.Context, s op.Settlement) {
	for _, i := range rand.Perm(len(s.Members))[:min(sampleSize, len(s.Members))] {
		channel := o.byAlias[s.Members[i].Channel]
		o.samplers.Go(func() error {
			both, err := o.snapshots(ctx, channel)
			o.locked(func() { o.run.Samples = append(o.run.Samples, both...) })
			return err
		})
	}
}

// finish records the hub's last word on every settlement.
func (o *operator) finish(ctx context.Context) error {
	list, err := askHub(ctx, o.Bench, hub.ListSettlements, &op.ListSettlements{})
	if err != nil {
		return err
	}
	for _, s := range list.Settlements {
		o.run.Settlements = append(o.run.Settlements, record.Settlement{Wave: o.recognise(s).Wave, Settlement: s})
	}
	return nil
}
