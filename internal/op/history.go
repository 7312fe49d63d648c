package op

import (
	"time"

	"harborlane.example/spliced/internal/codec"
)

// ReadEvents asks one group for Events. Each group numbers its own from 0, without gaps.
type ReadEvents struct {
	// From is the first one wanted. If it has yet to happen, the answer waits for it.
	From uint64
}

// Events answers ReadEvents with at least one event, unless too many readers wait.
type Events struct{ Events []Event }

// Event is a stored change.
type Event struct {
	At time.Time
	// Body is a packed *Channel, *Splice, *Resized, *Settlement, *Invoice, *Payment, *Wake, *Deposit or *Shortfall.
	Body []byte
}

// GetEventSpan asks one group for its EventSpan.
type GetEventSpan struct{}

// EventSpan says that a group keeps its events from Oldest, up to but without Next.
type EventSpan struct{ Oldest, Next uint64 }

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
	LossTable    Table = 'l' // Loss, oldest first
	FeeTable     Table = 'o' // OpeningFee, oldest first
	ClosedTable  Table = 'c' // ChannelBooks of the archived channels, by alias
	WalletTable  Table = 'w' // WalletTx, in the chain's order; the control group's alone
)

// ListRows asks one group for up to Limit Rows whose keys are above After.
type ListRows struct {
	Table Table
	After []byte
	Limit int
}

// Rows answers ListRows.
type Rows struct {
	Rows []Row
	More bool
}

// Row holds an encoded value, so that only the rows that make the page are decoded.
type Row struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

func init() {
	codec.Register(220, &ReadEvents{}, &Events{}, &GetEventSpan{}, &EventSpan{}, &ListRows{}, &Rows{}, &Wake{}, &Resized{},
		&GetTotals{}, &Totals{}, &QuoteSplice{}, &SpliceQuote{}, &PriceSplice{}, &GetBooks{}, &WalletBooks{}, &ShardBooks{},
		&GetCensus{}, &Census{})
}
