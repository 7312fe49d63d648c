package workload

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Part is the schedule of some peers, without their payments. Its size does not depend on the run's.
type Part struct {
	*Workload
	// Peers is by number.
	Peers map[int]*Peer
	// ByTraffic has their numbers, in the order of Schedule.ByTraffic.
	ByTraffic []int
	// Waves has every wave, with only these peers' members.
	Waves []Wave
	// Newcomers has those whom these peers pay.
	Newcomers []Newcomer
}

// Part returns the schedule of the peers with the given numbers.
func (s *Schedule) Part(peers []int) Part {
	part := Part{Workload: s.Workload, Peers: map[int]*Peer{}, ByTraffic: s.ByTraffic(peers)}
	for _, n := range peers {
		part.Peers[n] = &s.Peers[n]
	}
	for _, w := range s.Waves {
		w.Members = slices.DeleteFunc(slices.Clone(w.Members), func(m Member) bool { return part.Peers[s.Channels[m.Channel].Peer] == nil })
		part.Waves = append(part.Waves, w)
	}
	part.Newcomers = slices.DeleteFunc(slices.Clone(s.Newcomers), func(n Newcomer) bool { return part.Peers[s.Channels[n.From].Peer] == nil })
	return part
}

// ByTraffic returns some peers' numbers, beginning with those that have the most payments.
func (s *Schedule) ByTraffic(peers []int) []int {
	payments := func(peer int) (sum int) {
		for _, channel := range s.Peers[peer].Channels {
			sum += s.Channels[channel].payments
		}
		return sum
	}
	return slices.SortedStableFunc(slices.Values(peers), func(a, b int) int { return cmp.Compare(payments(b), payments(a)) })
}

// AppendPayment encodes a payment for ReadPayments.
func AppendPayment(b []byte, p *Payment) []byte {
	var reject int64
	if p.Reject {
		reject = 1
	}
	for _, field := range [paymentFields]int64{int64(p.Number), int64(p.At), int64(p.Hold), int64(p.Wake), int64(p.Amount), int64(p.From), int64(p.To), reject} {
		b = binary.AppendUvarint(b, uint64(field))
	}
	return b
}

const paymentFields = 8

// ReadPayments passes on each payment that r holds, until use returns false.
func ReadPayments(r io.Reader, use func(Payment) bool) error {
	for in := bufio.NewReader(r); ; {
		var f [paymentFields]uint64
		for i := range f {
			var err error
			f[i], err = binary.ReadUvarint(in)
			if errors.Is(err, io.EOF) && i == 0 {
				return nil
			} else if err != nil {
				return err
			}
		}
		if !use(Payment{
			Number: int(f[0]), At: time.Duration(f[1]), Hold: time.Duration(f[2]), Wake: time.Duration(f[3]),
			Amount: ln.Sat(f[4]), From: int32(f[5]), To: int32(f[6]), Reject: f[7] == 1,
		}) {
			return nil
		}
	}
}
