package meter

// Event is something that happens to a payment which is sent in parts.
type Event uint8

// The events. A part is an HTLC of a trampoline relay, or of such a payment of the node's own.
const (
	RelaySettled Event = iota
	RelayFailed
	// RelayRefused is one that was not begun. RelayRepriced is one that will fail with a higher price.
	RelayRefused
	RelayRepriced
	PartPaid
	PartFailed
	events
)

// Count counts an Event.
func (m *Meter) Count(e Event) {
	if m != nil {
		m.events[e].Add(1)
	}
}

// Counted returns how often an Event has been counted.
func (m *Meter) Counted(e Event) uint64 { return m.events[e].Load() }
