package interop

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/lnwire"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// crowd keeps payments going each way between the foreign node and the phone, until the returned
// function is called. That enters the ones that succeeded, after checking that their payees agree.
func (s *scene) crowd(b *book) (stop func()) {
	const payers = 3
	var (
		stopping atomic.Bool
		running  sync.WaitGroup
		mu       sync.Mutex
		inward   = map[string]error{}
		outward  []clitest.Result
	)
	for range payers {
		running.Go(func() {
			for !stopping.Load() {
				inv := invoiceOf(s.phone, unit)
				err := s.them.pay(inv.Text)
				mu.Lock()
				inward[inv.PaymentHash] = err
				mu.Unlock()
			}
		})
		running.Go(func() {
			for !stopping.Load() {
				invoice, err := s.them.invoice(unit, s.info.NodeId, s.info.Policy)
				if err != nil {
					continue
				}
				r := s.phone.Try("pay", invoice)
				mu.Lock()
				outward = append(outward, r)
				mu.Unlock()
			}
		})
	}
	halt := func() {
		stopping.Store(true)
		running.Wait()
	}
	s.Cleanup(halt)
	return func() {
		halt()
		var received, sent int
		for hash, err := range inward {
			paid := s.invoiceAt(s.phone, hash).Status == pb.InvoiceStatus_INVOICE_STATUS_PAID
			require.Equal(s, paid, err == nil, err)
			if paid {
				received++
				s.paidPhone(b, unit)
			}
		}
		for _, r := range outward {
			require.Contains(s, []int{0, 75}, r.Status, r.Stderr)
			if r.Status == 0 {
				sent++
				s.paidByPhone(b, unit)
			}
		}
		s.Logf("the phone received %d of %d payments, and sent %d of %d", received, len(inward), sent, len(outward))
		require.Positive(s, min(received, sent))
	}
}

// traffic waits for some more payments to be fulfilled in each direction.
func (s *scene) traffic() {
	for _, from := range bothEnds {
		fulfil := step{from, lnwire.TypeUpdateFulfillHTLC}
		enough := s.tap.count(fulfil) + 3
		s.Until(fmt.Sprint("there is more of the ", fulfil), func() bool { return s.tap.count(fulfil) >= enough })
	}
}

func TestCLNBusyLinkIsCut(t *testing.T) { busyLinkIsCut(t, coreLightning(t)) }
func TestLNDBusyLinkIsCut(t *testing.T) { busyLinkIsCut(t, lightningDaemon(t)) }

// busyLinkIsCut loses messages, and then the leader, while commitments cross.
func busyLinkIsCut(t *testing.T, start implementation) {
	s := newScene(t, start)
	b := s.open(byPeer, 4_000_000, 2_000_000)
	stop := s.crowd(b)
	for _, from := range bothEnds {
		for _, kind := range []lnwire.Type{lnwire.TypeUpdateAddHTLC, lnwire.TypeCommitmentSigned, lnwire.TypeRevokeAndAck} {
			s.traffic()
			s.tap.lose(step{from, kind})
			s.cut()
		}
	}
	s.traffic()
	s.killLeader()
	s.reconnect()
	s.traffic()
	stop()
	s.check()
}

// Locks cross batches of signatures here. The pauses come between bursts of payments, because
// Core Lightning loses the updates that it is given while it is quiet.
func TestCLNLocksABusyChannel(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 4_000_000, 2_000_000)
	lock := func(txid string, enter func()) {
		stop := s.crowd(b)
		s.traffic()
		s.lock(b, txid)
		s.traffic()
		stop()
		enter()
		s.check()
	}
	for _, way := range []string{"in", "out"} {
		s.hubSplices(b, way)
		lock(s.hubBumps(b), func() { s.hubsPart(b, way) })
		txid, change := s.peerSplices(b, amounts[way], firstFee)
		lock(txid, func() { b.splice(change) })
	}
}
