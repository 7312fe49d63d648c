package record

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/workload"
)

// PageSize is how many payments reach the audit at a time. A run can have more than fit in memory.
const PageSize = 1 << 16

// Page is some consecutive payments of the schedule, and what their ends recorded, in any order.
type Page struct {
	Scheduled []workload.Payment
	Sent      []Sent
	Received  []Received
}

// Add appends the page that follows.
func (p *Page) Add(next Page) {
	p.Scheduled, p.Sent, p.Received = append(p.Scheduled, next.Scheduled...), append(p.Sent, next.Sent...), append(p.Received, next.Received...)
}

// Sent is a payment as its payer saw it.
type Sent struct {
	Number   int
	Attempts []Call
	// Preimage and Fee come with the answer to an attempt that succeeded.
	Preimage ln.Preimage
	Fee      ln.Msat
	// Reason is the message of a refusal that ended the payment.
	Reason string
	// Stored is what the payer's node said at the audit, or is empty if it has no such payment.
	Stored op.PaymentStatus
}

// Received is a payment as its payee saw it.
type Received struct {
	Number int
	Added  Call
	// Answer settles or cancels a held payment. It is zero if there was none.
	Answer Call
	// Stored and Amount are what the payee's node said at the audit.
	Stored op.InvoiceStatus
	Amount ln.Msat
	// Channel is the payee's alias of the one that the payment came by.
	Channel ln.ShortID
}

// Packed holds Sent and Received records in about 80 bytes a payment, which the collector need not
// scan. Two of them appended are one.
type Packed []byte

const (
	tagSent = iota
	tagReceived
)

func (p *Packed) number(n int64) { *p = binary.AppendVarint(*p, n) }

func (p *Packed) text(s string) {
	p.number(int64(len(s)))
	*p = append(*p, s...)
}

func (p *Packed) call(c Call) {
	p.number(int64(c.Start))
	p.number(int64(c.Length()))
	p.text(string(c.Code))
}

// AddSent appends a record.
func (p *Packed) AddSent(s *Sent) {
	p.number(tagSent)
	p.number(int64(s.Number))
	p.number(int64(len(s.Attempts)))
	for _, attempt := range s.Attempts {
		p.call(attempt)
	}
	*p = append(*p, s.Preimage[:]...)
	p.number(int64(s.Fee))
	p.text(s.Reason)
	p.text(string(s.Stored))
}

// AddReceived appends a record.
func (p *Packed) AddReceived(r *Received) {
	p.number(tagReceived)
	p.number(int64(r.Number))
	p.call(r.Added)
	p.call(r.Answer)
	p.text(string(r.Stored))
	p.number(int64(r.Amount))
	p.number(int64(r.Channel))
}

// Unpack adds the records to a page.
func (p Packed) Unpack(page *Page) error {
	u := &unpacker{rest: p, texts: map[string]string{}}
	var attempts []Call
	for len(u.rest) > 0 {
		switch u.number() {
		case tagSent:
			s, first := Sent{Number: int(u.number())}, len(attempts)
			for range u.count() {
				attempts = append(attempts, u.call())
			}
			s.Attempts = slices.Clip(attempts[first:])
			copy(s.Preimage[:], u.bytes(len(s.Preimage)))
			s.Fee, s.Reason, s.Stored = ln.Msat(u.number()), u.text(), op.PaymentStatus(u.text())
			page.Sent = append(page.Sent, s)
		case tagReceived:
			page.Received = append(page.Received, Received{
				Number: int(u.number()), Added: u.call(), Answer: u.call(), Stored: op.InvoiceStatus(u.text()), Amount: ln.Msat(u.number()),
				Channel: ln.ShortID(u.number()),
			})
		default:
			u.damaged()
		}
	}
	return u.err
}

// unpacker reads zeros once it has met damage.
type unpacker struct {
	rest []byte
	err  error
	// texts lets the records share their few different strings.
	texts map[string]string
}

func (u *unpacker) damaged() { u.rest, u.err = nil, errors.New("the records of payments are damaged") }

func (u *unpacker) bytes(n int) (b []byte) {
	if n > len(u.rest) {
		u.damaged()
		return nil
	}
	b, u.rest = u.rest[:n], u.rest[n:]
	return b
}

func (u *unpacker) number() int64 {
	n, size := binary.Varint(u.rest)
	if size <= 0 {
		u.damaged()
		return 0
	}
	u.rest = u.rest[size:]
	return n
}

func (u *unpacker) count() int {
	n := u.number()
	if n < 0 || n > int64(len(u.rest)) {
		u.damaged()
		return 0
	}
	return int(n)
}

func (u *unpacker) text() string {
	b := u.bytes(u.count())
	s, known := u.texts[string(b)]
	if !known {
		s = string(b)
		u.texts[s] = s
	}
	return s
}

func (u *unpacker) call() Call {
	start := time.Duration(u.number())
	return Call{workload.Span{Start: start, End: start + time.Duration(u.number())}, op.Code(u.text())}
}
