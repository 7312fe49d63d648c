package core

import (
	"slices"

	"harborlane.example/spliced/internal/sys/poison"
)

// parcel is a list of records or packets, made in memory that is used again once they have been handed over.
type parcel struct {
	data  []byte
	parts [][]byte
}

// maxKeptParcel is the largest that keeps its memory after a burst.
const maxKeptParcel = 2 << 20

// add makes a part of what build appends, and returns its size.
func (p *parcel) add(build func([]byte) []byte) int {
	start := len(p.data)
	p.data = build(p.data) // If it moves, the earlier parts stay whole where they were.
	p.parts = append(p.parts, p.data[start:len(p.data):len(p.data)])
	return len(p.data) - start
}

func (p *parcel) reset() {
	clear(p.parts)
	poison.Bytes(slices.Clip(p.data))
	p.data, p.parts = p.data[:0], p.parts[:0]
	if cap(p.data) > maxKeptParcel {
		*p = parcel{}
	}
}

// outbox holds packets by machine.
type outbox []parcel

func (o *outbox) to(machine int) *parcel {
	for len(*o) <= machine {
		*o = append(*o, parcel{})
	}
	return &(*o)[machine]
}

func (o *outbox) add(machine int, packet []byte) {
	o.to(machine).add(func(data []byte) []byte { return append(data, packet...) })
}

func (o outbox) empty() bool {
	return !slices.ContainsFunc(o, func(p parcel) bool { return len(p.parts) > 0 })
}

// take moves all that another holds to the end of this one.
func (o *outbox) take(other *outbox) {
	for machine := range *other {
		p := &(*other)[machine]
		for _, packet := range p.parts {
			o.add(machine, packet)
		}
		p.reset()
	}
}

// send leaves the outbox empty.
func (o outbox) send(outside Outside) {
	for machine := range o {
		if p := &o[machine]; len(p.parts) > 0 {
			outside.Send(machine, p.parts)
			p.reset()
		}
	}
}
