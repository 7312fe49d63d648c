package op

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
)

// ReadEvents asks one group for Events. Each group numbers its own from 0, without gaps.
type ReadEvents struct {
	// From is the first one wanted. If it has yet to happen, the answer waits for it.
	From uint64 `cbor:"1,keyasint"`
	// After, if set, is the Stamp that the reader saw on the event before From.
	After uint32 `cbor:"2,keyasint"`
	// Most, if set, is the most events wanted.
	Most int `cbor:"3,keyasint"`
}

// Events answers ReadEvents with at least one event, unless too many readers wait.
type Events struct {
	Events []Event `cbor:"1,keyasint"`
	// Left counts the events after those.
	Left int `cbor:"2,keyasint"`
	// Origins are those of the slots that the group adopted just before the first of the Events.
	Origins []EventOrigin `cbor:"3,keyasint,omitempty"`
}

// Event is a stored change.
type Event struct {
	At time.Time `cbor:"1,keyasint"`
	// Body is a packed *Channel, *Splice, *Resized, *Settlement, *Invoice, *Payment, *Wake, *ChannelAnnounced, *Rebalance, *Deposit or *Shortfall.
	Body []byte `cbor:"2,keyasint"`
}

// Mark does nothing. Its Done shows that a group has taken all that came before it, and is not catching up with the chain.
type Mark struct{}

// GetEventSpan asks one group for its EventSpan.
type GetEventSpan struct{}

// EventSpan says that a group keeps its events from Oldest, up to but without Next. It has some older ones, so that Oldest
// can still be read a moment later.
type EventSpan struct {
	Oldest uint64 `cbor:"1,keyasint"`
	Next   uint64 `cbor:"2,keyasint"`
	// Last is the Stamp of the event before Next, or zero.
	Last uint32 `cbor:"3,keyasint"`
}

// EventOrigin says that some slots came from another Group, whose events up to but without Next are therefore earlier.
type EventOrigin struct {
	Group group.Index `cbor:"1,keyasint"`
	Next  uint64      `cbor:"2,keyasint,omitzero"`
}

// Stamp tells an event at that time from one that has the same number after a restore. It is not zero.
func Stamp(at time.Time) uint32 { return uint32(at.UnixMicro()) | 1 }

// Table is a list that is spread over groups. Its rows' keys are in one order for them all.
type Table byte

// The tables. Their values are stored.
const (
	PeerTable    Table = 'n' // Peer, by id
	PaymentTable Table = 'p' // Payment, newest first
	InvoiceTable Table = 'i' // Invoice, newest first
	SpliceTable  Table = 's' // Splice, oldest first
	ResizeTable  Table = 'r' // Resized, oldest first
	ForwardTable Table = 'f' // Forwards, oldest first
	LedgerTable  Table = 'g' // ledger.Posting, oldest first
	OpeningTable Table = 'b' // Opening, by alias
	ClosedTable  Table = 'c' // ChannelBooks of the archived channels, by alias
	PrunedTable  Table = 'u' // Pruned, oldest first
	WalletTable  Table = 'w' // WalletTx, in the chain's order; the control group's alone
)

// ListRows asks one group for up to Limit Rows whose keys are above After.
type ListRows struct {
	Table Table  `cbor:"1,keyasint"`
	After []byte `cbor:"2,keyasint"`
	Limit int    `cbor:"3,keyasint"`
	// Brief leaves out the text of invoices, which takes a read for each.
	Brief bool `cbor:"4,keyasint,omitzero"`
	// Filter is for payments and invoices.
	Filter Filter `cbor:"5,keyasint,omitzero"`
	// Slots, if set, has a shard leave out the rows of its other slots.
	Slots slot.Set `cbor:"6,keyasint,omitempty"`
}

// Filter narrows a list by each field that is set. From is in the span, and Until is not.
type Filter struct {
	From       time.Time `cbor:"1,keyasint"`
	Until      time.Time `cbor:"2,keyasint"`
	Status     string    `cbor:"3,keyasint"`
	ExternalID string    `cbor:"4,keyasint"`
}

// Prune asks one group to delete some of its history from before a time. It answers Pruning.
type Prune struct {
	Before time.Time `cbor:"1,keyasint"`
	// Table is PaymentTable or InvoiceTable, or zero for the events. After is the last answer's Next.
	Table Table  `cbor:"2,keyasint"`
	After []byte `cbor:"3,keyasint"`
}

// Pruning counts what went. Next is nil once nothing is left.
type Pruning struct {
	Count int64  `cbor:"1,keyasint"`
	Next  []byte `cbor:"2,keyasint"`
}

// Pruned adds up what one shard has pruned of one day's payments and receipts.
type Pruned struct {
	Day      time.Time `cbor:"1,keyasint"`
	Paid     ln.Msat   `cbor:"2,keyasint"`
	Fees     ln.Msat   `cbor:"3,keyasint"`
	Received ln.Msat   `cbor:"4,keyasint"`
	// FeesKept adds up the FeeKept of the invoices.
	FeesKept ln.Msat `cbor:"5,keyasint,omitzero"`
}

// Add adds the sums of another row.
func (p *Pruned) Add(o Pruned) {
	p.Paid, p.Fees, p.Received, p.FeesKept = p.Paid+o.Paid, p.Fees+o.Fees, p.Received+o.Received, p.FeesKept+o.FeesKept
}

// Rows answers ListRows.
type Rows struct {
	Rows []Row `cbor:"1,keyasint"`
	More bool  `cbor:"2,keyasint"`
	// Passed, if set, is the key up to which a Filter has looked, which may be past the last row.
	Passed []byte `cbor:"3,keyasint,omitzero"`
}

// Last returns the key after which the rest follow, if there are More.
func (r *Rows) Last() []byte {
	if r.Passed != nil {
		return r.Passed
	}
	return r.Rows[len(r.Rows)-1].Key
}

// Row holds an encoded value, so that only the rows that make the page are decoded.
type Row struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

func init() {
	codec.Register(codec.Messages{
		220: &ReadEvents{},
		221: &Events{},
		222: &GetEventSpan{},
		223: &EventSpan{},
		224: &ListRows{},
		225: &Rows{},
		226: &Wake{},
		227: &Resized{},
		228: &GetTotals{},
		229: &Totals{},
		230: &QuoteSplice{},
		231: &SpliceQuote{},
		232: &PriceSplice{},
		233: &GetBooks{},
		234: &WalletBooks{},
		235: &ShardBooks{},
		236: &GetCensus{},
		237: &Census{},
		238: &Prune{},
		239: &Pruning{},
		240: &ListWithdrawals{},
		241: &Mark{},
	})
}
