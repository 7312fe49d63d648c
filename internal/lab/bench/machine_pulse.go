package bench

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
)

// pulseEvery is about the most of a machine's record that a real power cut can take.
const pulseEvery = 100 * time.Millisecond

// say has the lead write a line of progress.
func (m *machine) say(format string, args ...any) {
	m.locked(func() { m.unsent.News = append(m.unsent.News, fmt.Sprintf(format, args...)) })
	m.hurry()
}

func (m *machine) hurry() { m.changed.Ring() }

// sendPulses keeps the lead told. While it cannot be reached, all that happens goes in the next pulse.
func (m *machine) sendPulses(ctx context.Context) error {
	for n := 0; ; n++ {
		select {
		case <-m.changed:
		case <-time.After(pulseEvery):
		}
		var p pulse
		m.locked(func() { p, m.unsent = m.unsent, pulse{Status: m.unsent.Status} })
		p.Machine, p.Start = m.number, m.starts
		if err := pulses.Post(ctx, m.board, fmt.Sprint(m.number, m.starts, n), p); err != nil {
			return err
		}
	}
}

// keepWatch fetches the process's events, so that they outlive it.
func (m *machine) keepWatch(ctx context.Context) error {
	returning := m.starts > 0
	return poll(ctx, pulseEvery, func() (_ bool, err error) {
		// With the turn, the machine cannot freeze or die in the middle of a call.
		m.turn.Lock()
		defer m.turn.Unlock()
		var at time.Duration
		if m.hasBegun() {
			at = m.clock.Now()
		}
		child, behind := m.awake(), hub.Arrears{}
		if child != nil {
			err = m.watch(ctx, child)
		}
		var usable, starting bool
		m.locked(func() { usable, starting = m.usable(), m.off == 0 && !m.started })
		if starting {
			behind.Reason = "it is starting"
		} else if usable && (returning || at >= m.file.Duration) && err == nil {
			behind, err = hub.Behind.Call(ctx, child, proc.None{})
			if returning && err == nil && behind.Reason == "" {
				returning = false
				m.say("hub machine %d has caught up", m.number)
			}
		}
		m.locked(func() { m.unsent.Status.At, m.unsent.Status.Behind = at, behind.Reason })
		return false, err
	})
}

func (m *machine) watch(ctx context.Context, child *proc.Child) error {
	var clock record.Clock
	if m.hasBegun() {
		clock = m.clock
	}
	seen, err := hub.Watch.Call(ctx, child, clock)
	m.alter(func() {
		m.unsent.Add(seen.Watched)
		m.heap, m.leads, m.standing = seen.Heap, seen.Settler, seen.Standing
		if err == nil {
			m.counts = seen.Counters
		}
	})
	return err
}

// total needs mu.
func (m *machine) total() proc.Usage {
	return proc.Usage{
		CPU: m.past.CPU + m.now.CPU, Wait: m.past.Wait + m.now.Wait,
		DiskBytes: m.past.DiskBytes + m.now.DiskBytes, PeakRSS: max(m.past.PeakRSS, m.now.PeakRSS),
	}
}

// measure returns what the machine has used so far.
func (m *machine) measure() record.Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.child != nil {
		// A process that has just died keeps its last figures, and its death ends the run.
		if now, err := m.child.Usage(); err == nil {
			m.now = now
		}
	}
	total := m.total()
	m.unsent.Status.PeakRSS = total.PeakRSS
	return record.Usage{
		CPU: total.CPU, Wait: total.Wait, DiskBytes: total.DiskBytes, Counters: m.pastCounts.Plus(1, m.counts),
		RSS: m.now.RSS, Heap: m.heap.InUse, LiveHeap: m.heap.Live, Standing: m.standing,
	}
}

func (m *machine) keepMeter(ctx context.Context) error {
	traffic := proc.TrafficAt(m.config.PeerAddrs[m.number])
	measure := func() record.Usage {
		u := m.measure()
		u.Packets, u.NetworkBytes = traffic()
		u.HostBusy, u.HostStolen = proc.HostCPU()
		return u
	}
	m.meter(ctx, measure, func(u usage) { m.locked(func() { m.unsent.Usage = append(m.unsent.Usage, u) }) })
	return nil
}

// keepBeat notes that the host is running and whom it hears, from which the lead works out the faults
// done to it from outside. Hosts send each other their index in a datagram, to the mesh's port.
func (m *machine) keepBeat(ctx context.Context) error {
	if !m.Outside {
		return nil
	}
	conn, err := net.ListenPacket("udp", proc.ListenAddr(m.config.MeshAddrs[m.number]))
	if err != nil {
		return err
	}
	defer conn.Close()
	others := make([]net.Addr, m.HubMachines)
	for i, addr := range m.config.MeshAddrs {
		others[i], err = net.ResolveUDPAddr("udp", addr)
		if err != nil {
			return err
		}
	}
	heard := slices.Repeat([]time.Duration{m.clock.Now()}, m.HubMachines)
	go func() {
		for index := make([]byte, 1); ; {
			if _, _, err := conn.ReadFrom(index); err != nil {
				return
			} else if int(index[0]) < len(heard) {
				m.locked(func() { heard[index[0]] = m.clock.Now() })
			}
		}
	}()
	return poll(ctx, pulseEvery, func() (bool, error) {
		for _, addr := range others {
			_, _ = conn.WriteTo([]byte{byte(m.number)}, addr) // a datagram that is lost is what this is to find
		}
		m.locked(func() {
			heard[m.number] = m.clock.Now()
			m.unsent.Beats = append(m.unsent.Beats, beat{heard[m.number], slices.Sorted(slices.Values(heard))[(len(heard)-1)/2]})
		})
		return false, nil
	})
}
