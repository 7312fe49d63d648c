package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/protocol/splice"
)

const (
	followUpEvery = 15 * time.Second
	// lookEvery is how often the operator looks at the open settlements.
	lookEvery = 250 * time.Millisecond
)

// duty is an order that the workload calls for: a wave's settlement, its nth bump, or a follow-up.
type duty struct {
	at          time.Duration
	wave, round int
}

// duties lists them in order. There is no follow-up while the next wave's members are asking.
func duties(w *workload.Workload) (all []duty) {
	for i, s := range w.Splices {
		all = append(all, duty{s.At, i, 0})
		for n, after := range s.Bumps {
			all = append(all, duty{s.At + after, i, n + 1})
		}
		until := w.Duration + w.Limits.Converge
		if i+1 < len(w.Splices) {
			until = w.Splices[i+1].FirstAsk()
		}
		for at := s.At + followUpEvery; at < until; at += followUpEvery {
			all = append(all, duty{at, record.FollowUp, 0})
		}
	}
	slices.SortStableFunc(all, func(a, b duty) int { return cmp.Compare(a.at, b.at) })
	return all
}

// shift is the operator at its duties on one machine.
type shift struct {
	*operator
	byAlias map[ln.ShortID]int
	// answered has the keys of the orders that are over, and released the candidates that are known.
	answered map[string]bool
	released map[chainhash.Hash]bool
	// quiet is set while it reads what the last shift has reported already.
	quiet bool
}

// resume reads the notes of the earlier shifts.
func (o *operator) resume(ctx context.Context) (*shift, error) {
	s := &shift{operator: o, byAlias: map[ln.ShortID]int{}, answered: map[string]bool{}, released: map[chainhash.Hash]bool{}}
	for i, c := range o.channels {
		s.byAlias[c.Hint.Channel] = i
	}
	orders, ordersErr := outcomes.All(ctx, o.board)
	out, err := releases.All(ctx, o.board)
	o.known = nil
	for _, order := range orders {
		s.take(order)
	}
	for _, r := range out {
		s.released[r.TxID] = true
	}
	return s, errors.Join(ordersErr, err)
}

// take notes an order that has been answered.
func (s *shift) take(o order) {
	s.answered[o.Key] = true
	for _, begun := range o.Begun {
		s.known = append(s.known, &record.Settlement{Wave: o.Wave, Settlement: op.Settlement{ID: begun.ID, Members: begun.Members}})
	}
}

// serve orders settlements and bumps, and makes their candidates known, until the context ends.
func (o *operator) serve(ctx context.Context) error {
	// Read in this order, the notes hold all the orders of every duty that they call done.
	done, err := served.All(ctx, o.board)
	if err != nil {
		return err
	}
	s, err := o.resume(ctx)
	s.quiet = len(s.known) > 0
	for all, next := duties(o.file), len(done); err == nil; o.setSettling(slices.ContainsFunc(o.known, isOpen)) {
		due := workload.Forever
		if next < len(all) {
			due = all[next].at
		}
		switch {
		case !o.clock.Until(ctx, min(due, o.clock.Now()+lookEvery)):
			return nil
		case o.clock.Now() >= due:
			if err = s.perform(ctx, next, all[next]); err == nil {
				err, next = served.Post(ctx, o.board, next, next), next+1
			}
		case slices.ContainsFunc(o.known, isOpen):
			err = s.look(ctx, !s.quiet)
		}
	}
	return err
}

func isOpen(s *record.Settlement) bool {
	return s.Status != op.SettlementLocked && s.Status != op.SettlementAbandoned
}

func (s *shift) perform(ctx context.Context, n int, d duty) error {
	key, market := fmt.Sprint("order ", n), miner.Market(s.file.Chain, s.clock.Now())
	if d.round > 0 {
		return s.bump(ctx, key, d, market)
	}
	if d.wave == record.FollowUp {
		// A follow-up is for well-behaved members who wait, or was begun by the last shift.
		begun, beginErr := intents.Has(ctx, s.board, key)
		if p, err := totals.Last(ctx, s.board); err != nil || beginErr != nil || p.Waiting == 0 && !begun {
			return errors.Join(err, beginErr)
		}
	}
	s.setSettling(true)
	return s.give(ctx, order{Key: key, Order: record.Order{Wave: d.wave, FeeRate: market}}, func(o *order) error {
		begun, err := ask(ctx, s.node, hub.Settle, &op.Settle{Key: key, FeeRate: o.FeeRate})
		if err != nil {
			return err
		}
		for _, settlement := range begun.Settlements {
			o.Settlements, o.Begun = append(o.Settlements, settlement.ID), append(o.Begun, settlement)
		}
		return nil
	})
}

func (s *shift) bump(ctx context.Context, key string, d duty, market ln.FeeRate) error {
	err := s.look(ctx, !s.quiet)
	for _, k := range s.known {
		key := fmt.Sprint(key, " for ", k.ID)
		if err != nil || k.Wave != d.wave || !isOpen(k) || k.Confirmations > 0 {
			continue
		}
		o := record.Order{Wave: d.wave, Round: d.round, FeeRate: max(market, above(k.FeeRate)), Settlements: []uint64{k.ID}}
		err = s.give(ctx, order{Key: key, Order: o}, func(o *order) error { return s.insist(ctx, k, o) })
	}
	return err
}

// above is a quarter more. Below 4 sat/vB that is less than mempools ask of a replacement.
func above(last ln.FeeRate) ln.FeeRate { return max((5*last+3)/4, splice.ReplacingFeeRate(last)) }

// insist orders a bump. It outbids an automatic one that came first, and brings twice the budget if
// the hub asks for more.
func (s *shift) insist(ctx context.Context, k *record.Settlement, o *order) error {
	for request := (op.BumpSettlement{ID: k.ID}); ; {
		request.FeeRate = o.FeeRate
		_, err := ask(ctx, s.node, hub.BumpSettlement, &request)
		refusal, refused := errors.AsType[*op.Error](err)
		if !refused {
			return err
		}
		if err := s.look(ctx, true); err != nil {
			return err
		}
		switch budget := max(request.FeeBudget, k.FeeBudget); {
		case refusal.Field == "fee_budget_sat" && 0 < budget && budget < feeCoin/2:
			request.FeeBudget = 2 * budget
			s.say("the operator raises the budget of settlement %d to %d sat", k.ID, request.FeeBudget)
		case refusal.Code == op.Invalid && above(k.FeeRate) > o.FeeRate:
			o.FeeRate = above(k.FeeRate)
		default:
			return err
		}
	}
}

// give makes and records a call. If an earlier shift began it, that one's time and rate stand. A refusal
// is left for the audit to judge.
func (s *shift) give(ctx context.Context, o order, call func(*order) error) (err error) {
	if s.answered[o.Key] {
		return nil
	}
	o.Start = s.clock.Now()
	if o, err = intents.Agree(ctx, s.board, o.Key, o); err != nil {
		return err
	}
	made, err := s.clock.Time(func() error { return call(&o) })
	if made.Code == record.Undecided {
		return err
	} else if err != nil {
		s.say("the hub refuses: %q", err)
	}
	o.End, o.Code = made.End, made.Code
	if o, err = outcomes.Agree(ctx, s.board, o.Key, o); err == nil {
		s.take(o)
	}
	return err
}

// look takes in what has become of the settlements.
func (s *shift) look(ctx context.Context, openOnly bool) error {
	list, err := ask(ctx, s.node, hub.ListSettlements, &op.ListSettlements{OpenOnly: openOnly})
	if err != nil {
		return err
	}
	unlisted := func(k *record.Settlement) bool {
		return isOpen(k) && !slices.ContainsFunc(list.Settlements, func(now op.Settlement) bool { return now.ID == k.ID })
	}
	if openOnly && slices.ContainsFunc(s.known, unlisted) {
		return s.look(ctx, false)
	}
	for _, now := range list.Settlements {
		k, err := s.recognise(ctx, now)
		for i := 0; i < len(now.Released) && err == nil; i++ {
			err = s.release(ctx, now, i, k.Wave)
		}
		switch {
		case err != nil:
			return err
		case s.quiet:
		case now.Status == op.SettlementAbandoned && isOpen(k):
			s.say("settlement %d is abandoned: %q", now.ID, now.Reason)
		case now.Status == op.SettlementLocked && isOpen(k):
			s.say("settlement %d is locked", now.ID)
		case now.Confirmations > 0 && now.Confirmed != k.Confirmed:
			s.say("settlement %d is in a block (%.8s)", now.ID, now.Confirmed)
		}
		k.Settlement = now
	}
	s.quiet = false
	return nil
}

// release makes a settlement's ith candidate known, and reads some commitments while it is open.
func (s *shift) release(ctx context.Context, now op.Settlement, i, wave int) error {
	tx := now.Released[i]
	if s.released[tx.TxID] {
		return nil
	}
	s.released[tx.TxID] = true
	s.say("settlement %d: candidate %d is out, with %s at %.3g sat/vB (%.8s)", now.ID, i+1, count(tx.Members, "member"), tx.FeeRate.SatPerVByte(), tx.TxID)
	r := release{TxID: tx.TxID, Origin: miner.Origin{Settlement: now.ID, Wave: wave}}
	for _, m := range now.Members {
		if now.Status != op.SettlementLocked {
			r.Members = append(r.Members, s.byAlias[m.Channel])
		}
	}
	s.helpers.Go(func() error {
		read, err := s.snapshots(ctx, r.sample())
		if err == nil {
			err = samples.Post(ctx, s.board, tx.TxID, read)
		}
		if ctx.Err() != nil {
			err = nil
		}
		return err
	})
	return releases.Post(ctx, s.board, tx.TxID, r)
}

// recognise finds a settlement among the known. One that nobody ordered was split from the latest
// that had its members, and belongs to the same wave.
func (o *operator) recognise(ctx context.Context, s op.Settlement) (_ *record.Settlement, err error) {
	if i := slices.IndexFunc(o.known, func(k *record.Settlement) bool { return k.ID == s.ID }); i >= 0 {
		return o.known[i], nil
	}
	split := &record.Settlement{Wave: record.FollowUp, Settlement: op.Settlement{ID: s.ID}}
	for _, k := range o.known {
		if k.ID < s.ID && len(s.Members) > 0 && slices.ContainsFunc(k.Members, func(m op.Member) bool { return m.Channel == s.Members[0].Channel }) {
			split.Wave = k.Wave
		}
	}
	split.Wave, err = splits.Agree(ctx, o.board, s.ID, split.Wave)
	o.known = append(o.known, split)
	return split, err
}

// listSettlements records the hub's last word on every settlement.
func (o *operator) listSettlements(ctx context.Context) error {
	if _, err := o.resume(ctx); err != nil {
		return err
	}
	list, err := ask(ctx, o.node, hub.ListSettlements, &op.ListSettlements{})
	if err != nil {
		return err
	}
	var all []record.Settlement
	for _, s := range list.Settlements {
		k, err := o.recognise(ctx, s)
		if err != nil {
			return err
		}
		all = append(all, record.Settlement{Wave: k.Wave, Settlement: s})
	}
	return settlements.Post(ctx, o.board, only, all)
}
