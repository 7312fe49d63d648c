package control

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// The hub pays to open and to close a channel that is never paid for, and a stranger can ask for another as soon as
// one has closed. This file bounds what that costs over time.

// maxSaleLoss is by how much those fees may pass the opening fees earned, within saleLossDays.
const maxSaleLoss ln.Sat = 100_000

const saleLossDays, blocksPerDay = 14, 144

// saleResults has what sales have earned and lost lately.
type saleResults struct {
	// Days is in order, and lacks those on which no sale ended.
	Days []saleDay `cbor:"1,keyasint,omitzero"`
}

type saleDay struct {
	// Number is the height divided by blocksPerDay.
	Number int32  `cbor:"1,keyasint,omitzero"`
	Net    ln.Sat `cbor:"2,keyasint,omitzero"`
	// Defaulters are the payers' channels that have brought a loss.
	Defaulters []ln.ShortID `cbor:"3,keyasint,omitzero"`
	// FirstLosses is the part of the losses that came from payers which had brought none lately.
	FirstLosses ln.Sat `cbor:"4,keyasint,omitzero"`
}

func loadSaleResults(store group.Store) *saleResults {
	if data := store.Get([]byte(keyspace.SaleResults)); data != nil {
		return codec.Stored[saleResults](data)
	}
	return new(saleResults)
}

func (s *saleResults) recent(height int32) []saleDay {
	days := s.Days
	for len(days) > 0 && days[0].Number < height/blocksPerDay-saleLossDays {
		days = days[1:]
	}
	return days
}

// add stores the result of one sale, which is negative for a loss.
func (s *saleResults) add(store group.Store, height int32, payer ln.ShortID, net ln.Sat) {
	s.Days = s.recent(height)
	if n := len(s.Days); n == 0 || s.Days[n-1].Number < height/blocksPerDay {
		s.Days = append(s.Days, saleDay{Number: height / blocksPerDay})
	}
	today := &s.Days[len(s.Days)-1]
	today.Net += net
	if net < 0 && !s.defaulted(height, payer) {
		today.FirstLosses += min(-net, maxSaleLoss/10) // so that no fewer than five payers keep the rest out
	}
	if net < 0 && !slices.Contains(today.Defaulters, payer) {
		today.Defaulters = append(today.Defaulters, payer)
	}
	store.Put([]byte(keyspace.SaleResults), codec.Marshal(s))
}

func (s *saleResults) defaulted(height int32, payer ln.ShortID) bool {
	return slices.ContainsFunc(s.recent(height), func(day saleDay) bool { return slices.Contains(day.Defaulters, payer) })
}

// check refuses a sale while too much has been lost. A payer that has brought a loss, or has an unpaid channel, is
// stopped halfway. A loss counts only after the close, so such payers can overshoot by many channels at once. That
// must not use up the other half, which is kept for payers' first channels.
func (s *saleResults) check(height int32, payer ln.ShortID, hasUnpaid bool) *op.Error {
	var lost, first ln.Sat
	for _, day := range s.recent(height) {
		lost, first = lost-day.Net, first+day.FirstLosses
	}
	const half = maxSaleLoss / 2
	if lost < half || !hasUnpaid && !s.defaulted(height, payer) && (lost < maxSaleLoss || first < half) {
		return nil
	}
	return op.Errorf(op.Busy, "in the last %d blocks, channels that were never paid for have cost %d sat more than sales have earned", saleLossDays*blocksPerDay, lost)
}
