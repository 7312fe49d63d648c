package op

import (
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
)

// ReadEvents asks one group for Events. Each group numbers its own from 0, without gaps.
type ReadEvents struct {
	// From is the first one wanted. If it has yet to happen, the answer waits for it.
	From uint64
	// After, if set, is the Stamp that the reader saw on the event before From.
	After uint32
	// Most, if set, is the most events wanted.
	Most int
}

// Events answers ReadEvents with at least one event, unless too many readers wait.
type Events struct {
	Events []Event
	// Left counts the events after those.
	Left int
}

// Event is a stored change.
type Event struct {
	At time.Time
	// Body is a packed *Channel, *Splice, *Resized, *Settlement, *Invoice, *Payment, *Wake, *Deposit or *Shortfall.
	Body []byte
}

// Mark does nothing. Its Done shows that a group has taken all that came before it, and is not catching up with the chain.
type Mark struct{}

// GetEventSpan asks one group for its EventSpan.
type GetEventSpan struct{}

// EventSpan says that a group keeps its events from Oldest, up to but without Next. It has some older ones, so that Oldest
// can still be read a moment later.
type EventSpan struct {
	Oldest, Next uint64
	// Last is the Stamp of the event before Next, or zero.
	Last uint32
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
	LossTable    Table = 'l' // Loss, oldest first
	FeeTable     Table = 'o' // OpeningFee, oldest first
	ClosedTable  Table = 'c' // ChannelBooks of the archived channels, by alias
	PrunedTable  Table = 'u' // Pruned, oldest first
	WalletTable  Table = 'w' // WalletTx, in the chain's order; the control group's alone
)

// ListRows asks one group for up to Limit Rows whose keys are above After.
type ListRows struct {
	Table Table
	After []byte
	Limit int
	// Brief leaves out the text of invoices, which takes a read for each.
	Brief bool `cbor:",omitzero"`
	// Filter is for payments and invoices.
	Filter Filter `cbor:",omitzero"`
}

// Filter narrows a list by each field that is set. From is in the span, and Until is not.
type Filter struct {
	From, Until        time.Time
	Status, ExternalID string
}

// Prune asks one group to delete some of its history from before a time. It answers Pruning.
type Prune struct {
	Before time.Time
	// Table is PaymentTable or InvoiceTable, or zero for the events. After is the last answer's Next.
	Table Table
	After []byte
}

// Pruning counts what went. Next is nil once nothing is left.
type Pruning struct {
	Count int64
	Next  []byte
}

// Pruned adds up what one shard has pruned of one day's payments and receipts.
type Pruned struct {
	Day                  time.Time
	Paid, Fees, Received ln.Msat
	// FeesKept adds up the FeeKept of the invoices.
	FeesKept ln.Msat `cbor:",omitzero"`
}

// Add adds the sums of another row.
func (p *Pruned) Add(o Pruned) {
	p.Paid, p.Fees, p.Received, p.FeesKept = p.Paid+o.Paid, p.Fees+o.Fees, p.Received+o.Received, p.FeesKept+o.FeesKept
}

// Rows answers ListRows.
type Rows struct {
	Rows []Row
	More bool
	// Passed, if set, is the key up to which a Filter has looked, which may be past the last row.
	Passed []byte `cbor:",omitzero"`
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
	codec.Register(220, &ReadEvents{}, &Events{}, &GetEventSpan{}, &EventSpan{}, &ListRows{}, &Rows{}, &Wake{}, &Resized{},
		&GetTotals{}, &Totals{}, &QuoteSplice{}, &SpliceQuote{}, &PriceSplice{}, &GetBooks{}, &WalletBooks{}, &ShardBooks{},
		&GetCensus{}, &Census{}, &Prune{}, &Pruning{}, &ListWithdrawals{}, &Mark{})
}
