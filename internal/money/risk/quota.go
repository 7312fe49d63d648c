package risk

import "harborlane.example/spliced/internal/base/ln"

// A payment that is held takes up a public channel's room at no cost, which is called jamming. So once half of the room
// is in use, each party is held to a quota. Below half there is none, and an honest burst can use room that nobody else wants.
const (
	// QuotaShare is how many quotas make up the room.
	QuotaShare = 8
	// TransitQuotas are what all the payments between public channels get together.
	TransitQuotas = 2
)

// Usage is how much of one direction of a channel is taken up.
type Usage struct {
	// HTLCs are in flight, out of at most Slots.
	HTLCs, Slots int
	// Small is as in a Stake.
	Small ln.Msat
}

// Quota returns how many HTLCs a party may have in flight with a new one, or zero for any number. small is the new one's amount
// if it is too small to claim, and otherwise zero. Such HTLCs can use up MaxSmall long before the slots.
func (l *Policy) Quota(u Usage, small ln.Msat) int {
	bySlots := max(1, u.Slots/QuotaShare)
	switch {
	case small > 0 && 2*u.Small >= l.MaxSmall.Msat():
		return int(max(1, min(ln.Msat(bySlots), l.MaxSmall.Msat()/QuotaShare/small)))
	case 2*u.HTLCs >= u.Slots:
		return bySlots
	}
	return 0
}
