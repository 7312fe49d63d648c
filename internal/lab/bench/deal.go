package bench

import (
	"bufio"
	"errors"
	"fmt"
	"math/big"
	"os"

	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// hand is a peer process and what it was dealt of the schedule.
type hand struct {
	name  string
	peers []int
	// payments is the file of those that its peers send or receive.
	payments string
	// needs has a bit for each channel that its peers own or pay.
	needs big.Int
	// lone says that it was made for one peer.
	lone  bool
	spec  proc.Spec
	child *proc.Child
}

// deal writes each hand's payments. holders has each peer's hand, or nil if another host runs it.
func deal(plan *workload.Schedule, hands, holders []*hand) (err error) {
	outs := map[*hand]*bufio.Writer{}
	for _, h := range hands {
		file, createErr := os.Create(h.payments)
		if createErr != nil {
			return createErr
		}
		outs[h] = bufio.NewWriter(file)
		defer func() { err = errors.Join(err, outs[h].Flush(), file.Close()) }()
	}
	for i, c := range plan.Channels {
		if h := holders[c.Peer]; h != nil {
			h.needs.SetBit(&h.needs, i, 1)
		}
	}
	for p := range plan.Payments() {
		payer, payee := holders[plan.Channels[p.From].Peer], holders[plan.Channels[p.To].Peer]
		if payer != nil && payer.needs.Bit(int(p.To)) == 0 {
			payer.needs.SetBit(&payer.needs, int(p.To), 1)
		}
		if payee == payer {
			payee = nil
		}
		for _, h := range [...]*hand{payer, payee} {
			if h == nil {
				continue
			}
			if _, err := outs[h].Write(workload.AppendPayment(outs[h].AvailableBuffer(), &p)); err != nil {
				return fmt.Errorf("writing the schedule: %w", err)
			}
		}
	}
	return nil
}

// channels picks out those that the hand needs.
func (h *hand) channels(all []record.Channel) map[int]*record.Channel {
	needed := map[int]*record.Channel{}
	for i := range all {
		if h.needs.Bit(i) == 1 {
			needed[i] = &all[i]
		}
	}
	return needed
}
