package books

import (
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// halves enters the payments of which an override has left only one half, with one entry an hour. It reads no balance.
func (x *export) halves() {
	hours := map[int64]ln.Msat{}
	for _, c := range x.clearings {
		if at := dateOf(c, x.clearings); at != 0 {
			hours[time.UnixMilli(int64(at)).Truncate(time.Hour).Unix()] += c.Amount
		}
	}
	for _, hour := range slices.Sorted(maps.Keys(hours)) {
		if amount := hours[hour]; amount != 0 {
			x.enter(ledger.Entry{At: time.Unix(hour, 0), Kind: ledger.Unknown, Sums: ledger.Move(amount, ledger.Others, ledger.Channels)})
		}
	}
}

// together is the time, in milliseconds, within which several groups' overrides count as one. Each group had been
// down for longer than that, so none has lost a letter of another's new era.
const together = 10_000

// dateOf dates what is left of an era by the override that ended it. It is zero if there has been none, since a gap is then a fault.
func dateOf(c op.Clearing, all op.Clearings) uint64 {
	end := c.Since
	for _, other := range all {
		if !c.Unmatched && !other.Unmatched && other.Since > c.Since+together && (end == c.Since || other.Since < end) {
			end = other.Since
		}
	}
	return end
}
